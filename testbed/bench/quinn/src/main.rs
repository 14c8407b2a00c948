//! The Harbor gateway on quinn.

use aws_lc_rs::hmac;
use bytes::Bytes;
use harbor_common::flags::Flags;
use harbor_common::task::{Closed, Gateway, RecvHalf, SendHalf};
use harbor_common::{self as common, Error, net::Shard, runtime};
use quinn::rustls::pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject};
use quinn::{ConnectionId, Endpoint, EndpointConfig, ServerConfig, rustls};
use std::pin::pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

const ID_LEN: usize = 8;

fn main() -> Result<(), Error> {
    let flags = Flags::from_args();
    harbor_common::heap::ALLOCATOR.start()?;
    let server = server_config(&flags)?;
    let gateway = Gateway::start();
    runtime::run(&flags, |shard, socket| {
        let config = endpoint_config(&flags, SteeredIds(shard));
        let runtime = Arc::new(quinn::TokioRuntime);
        Ok(accept(Endpoint::new(config, Some(server.clone()), socket, runtime)?, gateway))
    })
}

fn server_config(flags: &Flags) -> Result<ServerConfig, Error> {
    let chain = CertificateDer::pem_file_iter(&flags.cert)?.collect::<Result<_, _>>()?;
    let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
    let mut tls = rustls::ServerConfig::builder_with_provider(provider)
        .with_protocol_versions(&[&rustls::version::TLS13])?
        .with_no_client_auth()
        .with_single_cert(chain, PrivateKeyDer::from_pem_file(&flags.key)?)?;
    tls.alpn_protocols = vec![common::ALPN.to_vec()];
    tls.send_tls13_tickets = 0;

    let mut transport = quinn::TransportConfig::default();
    transport
        .max_idle_timeout(Some(common::IDLE_TIMEOUT.try_into()?))
        .max_concurrent_bidi_streams(common::MAX_STREAMS.into())
        .max_concurrent_uni_streams(0u8.into())
        .stream_receive_window(common::STREAM_WINDOW.into())
        .receive_window(common::CONNECTION_WINDOW.into())
        .datagram_receive_buffer_size(None);

    let crypto = quinn::crypto::rustls::QuicServerConfig::try_from(tls)?;
    let mut server = ServerConfig::with_crypto(Arc::new(crypto));
    server.transport_config(Arc::new(transport)).migration(true);
    Ok(server)
}

fn endpoint_config(flags: &Flags, ids: SteeredIds) -> EndpointConfig {
    let mut config = EndpointConfig::new(Arc::new(hmac::Key::new(hmac::HMAC_SHA256, &flags.secret)));
    // The default of 50 resets a second would leave most phones to time out after a restart.
    config.min_reset_interval(Duration::ZERO).cid_generator(move || Box::new(ids));
    config
}

async fn accept(endpoint: Endpoint, gateway: &'static Gateway<Sender>) {
    while let Some(incoming) = endpoint.accept().await {
        let Ok(connecting) = incoming.accept() else { continue };
        tokio::spawn(async move {
            let Ok(connection) = connecting.await else { return };
            while let Ok((send, recv)) = connection.accept_bi().await {
                tokio::spawn(gateway.serve(Sender(send), Receiver(recv)));
            }
        });
    }
}

#[derive(Clone, Copy)]
struct SteeredIds(Shard);

impl quinn::ConnectionIdGenerator for SteeredIds {
    fn generate_cid(&mut self) -> ConnectionId {
        let mut id = [0; ID_LEN];
        aws_lc_rs::rand::fill(&mut id).expect("no randomness");
        self.0.steer(&mut id);
        ConnectionId::new(&id)
    }

    fn cid_len(&self) -> usize {
        ID_LEN
    }

    fn cid_lifetime(&self) -> Option<Duration> {
        None
    }
}

struct Sender(quinn::SendStream);

impl SendHalf for Sender {
    fn poll_send(&mut self, cx: &mut Context, data: &mut Bytes) -> Poll<Result<(), Closed>> {
        // `write_chunks` is cancel-safe, and advances `data` past what it took.
        let write = pin!(self.0.write_chunks(std::slice::from_mut(data)));
        write.poll(cx).map(|result| result.map(drop).map_err(|_| Closed))
    }

    fn lower_priority(&mut self) {
        _ = self.0.set_priority(-1);
    }

    fn finish(&mut self) {
        _ = self.0.finish();
    }

    fn reset(&mut self, code: u32) {
        _ = self.0.reset(code.into());
    }
}

struct Receiver(quinn::RecvStream);

impl RecvHalf for Receiver {
    fn poll_recv(&mut self, cx: &mut Context) -> Poll<Result<Option<Bytes>, Closed>> {
        let read = pin!(self.0.read_chunk(usize::MAX, true));
        read.poll(cx).map(|result| Ok(result.map_err(|_| Closed)?.map(|chunk| chunk.bytes)))
    }

    fn stop(&mut self, code: u32) {
        _ = self.0.stop(code.into());
    }
}
