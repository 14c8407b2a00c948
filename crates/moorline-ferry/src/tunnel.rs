//! One phone's tunnel: its admission, its handshake, and the two directions.

use crate::places::Permit;
use crate::rate::{Metered, Rate};
use crate::{PATH, Shared, proxies};
use futures_util::future::OptionFuture;
use futures_util::stream::{SplitSink, SplitStream};
use futures_util::{FutureExt, SinkExt, StreamExt};
use moorline_core::driver::canonical;
use moorline_core::ferry::DATAGRAM_SIZE_MAX;
use socket2::SockRef;
use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::sync::Arc;
use std::task::{Context, Poll, Wake, Waker};
use std::time::Duration;
use tokio::net::{TcpStream, UdpSocket};
use tokio::sync::{Notify, OwnedSemaphorePermit};
use tokio::time::{Instant, timeout, timeout_at};
use tokio_rustls::server::TlsStream;
use tokio_tungstenite::tungstenite::handshake::server::{ErrorResponse, Request};
use tokio_tungstenite::tungstenite::http::StatusCode;
use tokio_tungstenite::tungstenite::protocol::WebSocketConfig;
use tokio_tungstenite::tungstenite::{Error, Message, Result};
use tokio_tungstenite::{WebSocketStream, accept_hdr_async_with_config};

type Socket = WebSocketStream<TlsStream<Metered>>;

/// What the gateway has sent waits in the UDP socket for a slow phone. Any more is lost, as in a router's queue.
const WAITING_MAX: usize = 64 << 10;
/// The datagrams in one write, which fit a TLS record.
const BATCH: usize = 11;
/// RFC 9000 17. Without it, a datagram would pose as a sibling's or a ferry's.
const FIXED_BIT: u8 = 0x40;

/// Tells a tunnel's task that its handshake can take another step.
#[derive(Default)]
struct News(Notify);

impl Wake for News {
    fn wake(self: Arc<Self>) {
        self.0.notify_one();
    }
}

pub struct Tunnel {
    shared: Arc<Shared>,
    /// Until the request has come, it may be a proxy.
    player: SocketAddr,
    /// Among all tunnels.
    seat: Permit,
    /// Among the player's.
    place: Option<Permit>,
    opens_by: Instant,
    rate: Rate,
}

impl Tunnel {
    pub fn admit(shared: &Arc<Shared>, peer: SocketAddr) -> Option<Self> {
        let Shared { places, config, metrics, .. } = &**shared;
        let seat = places.take(None, config.tunnels_max);
        metrics.refused_full.inc_by(seat.is_none().into());
        let (opens_by, rate) = (Instant::now() + config.handshake_timeout, Rate::new(config.datagrams_per_s_max));
        let mut tunnel =
            Self { shared: shared.clone(), player: canonical(peer), seat: seat?, place: None, opens_by, rate };
        (proxies::is_listed(&config.proxies, tunnel.player) || tunnel.take_place()).then_some(tunnel)
    }

    pub async fn serve(mut self, stream: TcpStream) {
        if let Err(error) = self.run(stream).await {
            tracing::debug!(player = %self.player, ?error, "a tunnel has ended");
        }
    }

    fn take_place(&mut self) -> bool {
        let Shared { places, config, metrics, .. } = &*self.shared;
        self.place = self.place.take().or_else(|| places.take(Some(self.player.ip()), config.tunnels_per_address_max));
        metrics.refused_for_address.inc_by(self.place.is_none().into());
        self.place.is_some()
    }

    async fn run(&mut self, stream: TcpStream) -> Result<()> {
        let Shared { metrics, dismissals, .. } = &*self.shared.clone();
        let mut dismissed = std::pin::pin!(dismissals.acquire().map(|permit| permit.map(|it| it.forget())));
        // Boxed, so that an open tunnel does not keep the handshake's memory.
        let opened = tokio::select! {
            opened = timeout_at(self.opens_by, Box::pin(self.open(stream))) => opened,
            _ = &mut dismissed => return Ok(()),
        };
        let opened = opened.unwrap_or_else(|late| Err(Error::Io(late.into())));
        let (mut sink, mut messages) = opened.inspect_err(|_| _ = metrics.handshakes_failed.inc())?.split();
        let udp = self.open_udp().inspect_err(|_| _ = metrics.socket_errors.inc())?;
        metrics.tunnels_opened.inc();
        let outcome = tokio::select! {
            outcome = self.carry_up(&mut messages, &udp) => outcome,
            outcome = self.carry_down(&udp, &mut sink) => outcome,
            _ = dismissed => Ok(()),
        };
        // QUIC repairs whatever is lost, so a phone that does not read is not waited for.
        sink.close().now_or_never();
        outcome
    }

    async fn open(&mut self, stream: TcpStream) -> Result<Socket> {
        stream.set_nodelay(true)?;
        #[cfg(target_os = "linux")]
        SockRef::from(&stream).set_tcp_notsent_lowat(moorline_core::ferry::TCP_UNSENT_MAX).ok();
        // A phone that only listens cannot know that it misses something, so it dials no other tunnel.
        #[cfg(target_os = "linux")]
        moorline_io::limit_tcp_backoff(&SockRef::from(&stream), self.shared.config.idle_timeout);
        // A turn without the ClientHello would only lead to the back of the line.
        stream.readable().await?;
        let stream = self.shake_hands(Metered::new(stream, self.rate.clone())).await?;
        let config = WebSocketConfig::default()
            .read_buffer_size(2048)
            .write_buffer_size(16 << 10)
            .max_write_buffer_size(WAITING_MAX)
            .max_message_size(Some(DATAGRAM_SIZE_MAX))
            .max_frame_size(Some(DATAGRAM_SIZE_MAX));
        #[allow(clippy::result_large_err, reason = "the type is tungstenite's")]
        let answer = |request: &Request, response| {
            self.judge(request).map(|()| response).map_err(|status| {
                let mut refusal = ErrorResponse::default();
                *refusal.status_mut() = status;
                refusal
            })
        };
        accept_hdr_async_with_config(stream, answer, Some(config)).await
    }

    /// Any step may call the resolver and sign, so each is taken by turns, on a thread that carries no tunnel (P4).
    async fn shake_hands(&self, stream: Metered) -> io::Result<TlsStream<Metered>> {
        let (mut handshake, news) = (Box::pin(self.shared.tls.borrow().accept(stream)), Arc::<News>::default());
        loop {
            let is_answered = handshake.get_ref().is_none_or(|stream| stream.is_answered);
            let turns = self.take_turns(is_answered).await?;
            if !is_answered && handshake.get_ref().is_some_and(Metered::is_hung_up) {
                return Err(ErrorKind::ConnectionAborted.into());
            }
            let waker = Waker::from(news.clone());
            let step = move || {
                let _turns = turns;
                (handshake.as_mut().poll(&mut Context::from_waker(&waker)), handshake)
            };
            handshake = match tokio::task::spawn_blocking(step).await? {
                (Poll::Ready(outcome), _) => return outcome,
                (Poll::Pending, handshake) => handshake,
            };
            news.0.notified().await;
        }
    }

    /// A busy ferry signs only while there is time left to finish. The phone of one that it turns away dials again.
    async fn take_turns(&self, is_answered: bool) -> io::Result<(Option<OwnedSemaphorePermit>, OwnedSemaphorePermit)> {
        let players = OptionFuture::from(self.place.as_ref().map(|place| place.turn(is_answered)));
        let kept = if is_answered { Duration::ZERO } else { self.shared.config.handshake_timeout / 4 };
        Ok(timeout_at(self.opens_by - kept, async { (players.await, self.seat.turn(is_answered).await) }).await?)
    }

    fn judge(&mut self, request: &Request) -> Result<(), StatusCode> {
        if request.uri().path() != PATH {
            return Err(StatusCode::NOT_FOUND);
        }
        let player = proxies::player(&self.shared.config.proxies, self.player, request.headers());
        self.player = player.ok_or(StatusCode::BAD_REQUEST)?;
        self.take_place().then_some(()).ok_or(StatusCode::TOO_MANY_REQUESTS)
    }

    fn open_udp(&self) -> io::Result<UdpSocket> {
        let socket = self.shared.config.socket_to_gateway()?;
        SockRef::from(&socket).set_recv_buffer_size(WAITING_MAX)?;
        UdpSocket::from_std(socket)
    }

    async fn carry_up(&self, messages: &mut SplitStream<Socket>, udp: &UdpSocket) -> Result<()> {
        let Shared { config, metrics, .. } = &*self.shared;
        let mut datagram = Vec::new();
        while let Some(message) = messages.next().await.transpose()? {
            match &message {
                Message::Binary(bytes) if bytes.first().is_some_and(|first| first & FIXED_BIT != 0) => {
                    bytes[..].clone_into(&mut datagram);
                    config.key.iter().for_each(|key| key.stamp(&mut datagram, self.player));
                    if udp.send(&datagram).await.inspect_err(|_| _ = metrics.socket_errors.inc()).is_ok() {
                        metrics.datagrams_to_gateway.inc();
                        metrics.bytes_to_gateway.inc_by(bytes.len() as u64);
                    }
                }
                Message::Binary(_) | Message::Text(_) => _ = metrics.messages_dropped.inc(),
                _ => {}
            }
            if let Some(rest) = self.rate.on_message(message.len()) {
                metrics.slowed.inc();
                rest.await;
            }
        }
        Ok(())
    }

    /// The timeout covers a phone that does not read, and a stranger whom the gateway does not answer.
    async fn carry_down(&self, udp: &UdpSocket, sink: &mut SplitSink<Socket, Message>) -> Result<()> {
        loop {
            let batch = async {
                udp.readable().await?;
                for message in (0..BATCH).map_while(|_| self.receive(udp)) {
                    sink.feed(message).await?;
                }
                sink.flush().await
            };
            timeout(self.shared.config.idle_timeout, batch).await.map_err(io::Error::from)??;
        }
    }

    fn receive(&self, udp: &UdpSocket) -> Option<Message> {
        let (metrics, mut buffer) = (&self.shared.metrics, [0; DATAGRAM_SIZE_MAX + 1]);
        let count =
            |error: &io::Error| _ = metrics.socket_errors.inc_by((error.kind() != ErrorKind::WouldBlock).into());
        // A larger one probes the path's MTU.
        let len = udp.try_recv(&mut buffer).inspect_err(count).ok().filter(|&len| len <= DATAGRAM_SIZE_MAX)?;
        metrics.datagrams_to_phones.inc();
        metrics.bytes_to_phones.inc_by(len as u64);
        Some(Message::binary(buffer[..len].to_vec()))
    }
}
