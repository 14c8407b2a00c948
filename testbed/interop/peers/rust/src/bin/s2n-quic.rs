//! The echo peer on s2n-quic, with s2n-tls.

use anyhow::{Result, anyhow, bail};
use echo_peers::{ALPN, Event, Events, Options, RESET_SECRET, SERVER_NAME, Stack, loopback_for, reset_token};
use s2n_quic::connection::{self, Handle};
use s2n_quic::provider::datagram::default as datagram;
use s2n_quic::provider::endpoint_limits::{ConnectionAttempt, Limiter, Outcome};
use s2n_quic::provider::{stateless_reset_token, tls};
use s2n_tls::callbacks::{ConnectionFuture, SessionTicket, SessionTicketCallback};
use std::net::SocketAddr;
use std::path::Path;
use std::pin::Pin;
use std::sync::{Arc, Mutex};
use std::task::Poll;
use std::time::{Duration, SystemTime};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

fn main() -> Result<()> {
    echo_peers::main::<S2n>()
}

struct S2n {
    _endpoint: s2n_quic::Client,
    connection: Handle,
    events: Events,
}

impl Stack for S2n {
    type Client = (String, Ticket);

    fn serve(options: &Options) -> Result<impl Sized> {
        let mut tls = tls::default::Server::builder()
            .with_certificate(Path::new(&options.cert), Path::new(&options.key))?
            .with_application_protocols([ALPN])?;
        if options.chacha20 {
            let policy = s2n_tls::security::Policy::from_version("CloudFront-TLS-1-2-2021-Chacha20-Boosted")?;
            tls.config_mut().set_security_policy(&policy)?;
        }
        let valid_from = SystemTime::now() - Duration::from_secs(60);
        tls.config_mut().enable_session_tickets(true)?.add_session_ticket_key(b"echo", &RESET_SECRET, valid_from)?;
        let mut server = s2n_quic::Server::builder()
            .with_tls(tls.build()?)?
            .with_io(options.listen)?
            .with_datagram(datagrams()?)?
            .with_endpoint_limits(Admission { retry: options.retry })?
            .with_stateless_reset_token(ResetTokens)?
            .start()?;
        Ok(tokio::spawn(async move {
            while let Some(mut connection) = server.accept().await {
                let handle = connection.handle();
                tokio::spawn(async move {
                    while let Ok(data) = receive_datagram(&handle).await {
                        _ = send_datagram(&handle, data);
                    }
                });
                tokio::spawn(async move {
                    while let Ok(Some(stream)) = connection.accept_bidirectional_stream().await {
                        let (mut reader, mut writer) = stream.split();
                        // Dropping the writer finishes the stream.
                        tokio::spawn(async move { tokio::io::copy(&mut reader, &mut writer).await });
                    }
                });
            }
        }))
    }

    fn client(options: &Options) -> Result<Self::Client> {
        Ok((options.cert.clone(), Ticket::default()))
    }

    fn connect((authority, ticket): &Self::Client, server: SocketAddr, events: Events) -> Result<Self> {
        let mut tls = tls::default::Client::builder()
            .with_certificate(Path::new(authority))?
            .with_application_protocols([ALPN])?;
        tls.config_mut()
            .enable_session_tickets(true)?
            .set_session_ticket_callback(ticket.clone())?
            .set_connection_initializer(ticket.clone())?;
        let endpoint = s2n_quic::Client::builder()
            .with_tls(tls.build()?)?
            .with_io(loopback_for(server))?
            .with_datagram(datagrams()?)?
            .start()?;
        let connecting = endpoint.connect(s2n_quic::client::Connect::new(server).with_server_name(SERVER_NAME));
        let (connection, mut acceptor) = tokio::runtime::Handle::current().block_on(connecting)?.split();
        events.send(Event::Connected);
        let (handle, reports) = (connection.clone(), events.clone());
        tokio::spawn(async move {
            while let Ok(data) = receive_datagram(&handle).await {
                reports.send(Event::Datagram(data));
            }
            reports.send(match acceptor.accept().await {
                Err(connection::Error::StatelessReset { .. }) => Event::Reset,
                other => Event::Closed(format!("{other:?}")),
            });
        });
        Ok(Self { _endpoint: endpoint, connection, events })
    }

    fn echo(&mut self, sent: Vec<u8>) -> Result<()> {
        let (mut connection, events) = (self.connection.clone(), self.events.clone());
        tokio::spawn(async move {
            let (mut reader, mut writer) = connection.open_bidirectional_stream().await?.split();
            let mut received = Vec::new();
            let write = async { anyhow::Ok(writer.write_all(&sent).await.map(|()| writer.finish())??) };
            let (written, read) = tokio::join!(write, reader.read_to_end(&mut received));
            read?;
            events.send(Event::Echoed { sent, received });
            written
        });
        Ok(())
    }

    fn send_datagram(&mut self, data: Vec<u8>) -> Result<()> {
        send_datagram(&self.connection, data)
    }

    fn migrate(&mut self) -> Result<()> {
        bail!("s2n-quic has no call for this")
    }

    fn close(&mut self) -> Result<()> {
        self.connection.close(0u8.into());
        Ok(())
    }
}

fn datagrams() -> Result<datagram::Endpoint> {
    let builder = datagram::Endpoint::builder().with_send_capacity(16).and_then(|it| it.with_recv_capacity(16));
    Ok(builder.map_err(|error| anyhow!("{error}"))?.build()?)
}

fn send_datagram(connection: &Handle, data: Vec<u8>) -> Result<()> {
    let sent = connection.datagram_mut(|sender: &mut datagram::Sender| sender.send_datagram(data.into()))?;
    sent.map_err(|error| anyhow!("{error}"))
}

async fn receive_datagram(connection: &Handle) -> Result<Vec<u8>> {
    std::future::poll_fn(|context| {
        let polled = connection.datagram_mut(|receiver: &mut datagram::Receiver| receiver.poll_recv_datagram(context));
        Poll::Ready(std::task::ready!(polled?).map(Vec::from).map_err(|error| anyhow!("{error}")))
    })
    .await
}

struct Admission {
    retry: bool,
}

impl Limiter for Admission {
    fn on_connection_attempt(&mut self, _: &ConnectionAttempt) -> Outcome {
        if self.retry { Outcome::retry() } else { Outcome::allow() }
    }
}

struct ResetTokens;

impl stateless_reset_token::Generator for ResetTokens {
    fn generate(&mut self, id: &[u8]) -> s2n_quic_core::stateless_reset::Token {
        reset_token(id).into()
    }
}

impl stateless_reset_token::Provider for ResetTokens {
    type Generator = Self;
    type Error = std::convert::Infallible;

    fn start(self) -> Result<Self, Self::Error> {
        Ok(self)
    }
}

/// The latest session ticket.
#[derive(Clone, Default)]
struct Ticket(Arc<Mutex<Option<Vec<u8>>>>);

impl SessionTicketCallback for Ticket {
    fn on_session_ticket(&self, _: &mut s2n_tls::connection::Connection, ticket: &SessionTicket) {
        let mut bytes = vec![0; ticket.len().expect("a ticket has a length")];
        ticket.data(&mut bytes).expect("the buffer has that length");
        *self.0.lock().unwrap() = Some(bytes);
    }
}

impl s2n_tls::config::ConnectionInitializer for Ticket {
    fn initialize_connection(
        &self,
        connection: &mut s2n_tls::connection::Connection,
    ) -> Result<Option<Pin<Box<dyn ConnectionFuture>>>, s2n_tls::error::Error> {
        if let Some(ticket) = self.0.lock().unwrap().take() {
            connection.set_session_ticket(&ticket)?;
        }
        Ok(None)
    }
}
