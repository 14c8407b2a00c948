//! All that this crate needs of a network. Tests put a virtual one here.

use super::filter::Filter;
use crate::lock;
use futures_util::future::BoxFuture;
use moorline_io::{ControlSockets, Relay};
use socket2::SockRef;
use std::io::{self, ErrorKind::WouldBlock};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::sync::Mutex;
use std::task::{Context, Poll, Waker};
use tokio::io::ReadBuf;
use tokio::net::UdpSocket;

pub trait Network: Send + Sync + 'static {
    /// The datagram may be lost.
    fn send(&self, to: SocketAddr, datagram: &[u8]);

    fn poll_receive(&self, context: &mut Context<'_>, buffer: &mut ReadBuf<'_>) -> Poll<SocketAddr>;

    /// Other datagrams need not be received.
    fn admit_only(&self, _: &Filter) {}

    /// The IP that this host would send from. Nothing is sent.
    fn source_toward(&self, to: SocketAddr) -> Option<IpAddr>;

    fn has_ip(&self, ip: IpAddr) -> bool;

    /// The addresses of a `HOST:PORT` that can be reached from here.
    fn resolve<'a>(&'a self, name: &'a str) -> BoxFuture<'a, io::Result<Vec<SocketAddr>>>;
}

pub struct Udp {
    port: ControlSockets,
    local: SocketAddr,
    readers: Mutex<Readers>,
}

#[derive(Default)]
struct Readers {
    /// Copies of the port's sockets, unless workers read those.
    port: Vec<UdpSocket>,
    /// What waits for a dead neighbour's ARP answer is charged to its socket, so a few dead gateways can fill one. The live
    /// ones are then reached from this one, at another port, which is replaced whenever it is full too.
    spare: Option<UdpSocket>,
    receiver: Option<Waker>,
}

impl Udp {
    /// It needs a tokio runtime.
    pub fn new(port: ControlSockets) -> io::Result<Self> {
        let readers = Readers { port: adopt_copies(&port)?, ..Readers::default() }.into();
        Ok(Self { local: port.sockets[0].local_addr()?, port, readers })
    }

    fn send_by_spare(&self, to: SocketAddr, datagram: &[u8]) -> io::Result<()> {
        let mut readers = lock(&self.readers);
        if readers.spare.as_ref().is_some_and(|socket| !is_full_for(socket.into(), to, datagram)) {
            return Ok(());
        }
        let socket = &*readers.spare.insert(adopt(std::net::UdpSocket::bind((self.local.ip(), 0))?)?);
        is_full_for(socket.into(), to, datagram);
        readers.receiver.take().into_iter().for_each(Waker::wake);
        Ok(())
    }
}

fn adopt_copies(port: &ControlSockets) -> io::Result<Vec<UdpSocket>> {
    port.sockets.iter().map(|it| adopt(it.try_clone()?)).collect()
}

fn adopt(socket: std::net::UdpSocket) -> io::Result<UdpSocket> {
    socket.set_nonblocking(true)?;
    UdpSocket::from_std(socket)
}

/// Sends. Any other failure is a loss, which the asker sees as silence.
fn is_full_for(socket: SockRef<'_>, to: SocketAddr, datagram: &[u8]) -> bool {
    socket.send_to(datagram, &to.into()).is_err_and(|error| error.kind() == WouldBlock)
}

impl Network for Udp {
    fn send(&self, mut to: SocketAddr, datagram: &[u8]) {
        if let (IpAddr::V4(ip), true) = (to.ip(), self.local.is_ipv6()) {
            to.set_ip(ip.to_ipv6_mapped().into());
        }
        if is_full_for((&self.port.sockets[0]).into(), to, datagram) {
            self.send_by_spare(to, datagram).ok();
        }
    }

    fn poll_receive(&self, context: &mut Context<'_>, buffer: &mut ReadBuf<'_>) -> Poll<SocketAddr> {
        let relay = self.port.relay.as_deref();
        if let Some((from, datagram)) = relay.and_then(|it| it.take(context.waker())) {
            buffer.put_slice(&datagram[..datagram.len().min(buffer.remaining())]);
            return Poll::Ready(from);
        }
        let mut readers = lock(&self.readers);
        readers.receiver = Some(context.waker().clone());
        if relay.is_some_and(Relay::has_workers) {
            readers.port.clear();
        } else if readers.port.is_empty() {
            readers.port = adopt_copies(&self.port).unwrap_or_default();
        }
        for socket in readers.spare.iter().chain(&readers.port) {
            match socket.poll_recv_from(context, buffer) {
                Poll::Ready(Ok(from)) => return Poll::Ready(from),
                // It reports an earlier send's failure, once.
                Poll::Ready(Err(_)) => context.waker().wake_by_ref(),
                Poll::Pending => {}
            }
        }
        Poll::Pending
    }

    #[cfg(target_os = "linux")]
    fn admit_only(&self, filter: &Filter) {
        let (own, None) = (SockRef::from(&self.port.sockets[0]), &self.port.relay) else { return };
        if let Err(error) = own.attach_filter(&filter.program()) {
            // An earlier filter would drop what a new secret signs.
            own.detach_filter().ok();
            tracing::warn!(%error, "the kernel refused a socket filter, so a flood can crowd out the cluster's beats");
        }
    }

    fn source_toward(&self, to: SocketAddr) -> Option<IpAddr> {
        let any: IpAddr = if to.is_ipv4() { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() };
        let socket = std::net::UdpSocket::bind((any, 0)).ok()?;
        socket.connect(to).and_then(|()| socket.local_addr()).ok().map(|it| it.ip())
    }

    fn has_ip(&self, ip: IpAddr) -> bool {
        !std::net::UdpSocket::bind((ip, 0)).is_err_and(|error| error.kind() == io::ErrorKind::AddrNotAvailable)
    }

    fn resolve<'a>(&'a self, name: &'a str) -> BoxFuture<'a, io::Result<Vec<SocketAddr>>> {
        let is_dual = self.local.is_ipv6() && self.local.ip().is_unspecified();
        let is_reached = move |it: &SocketAddr| is_dual || it.is_ipv4() == self.local.is_ipv4();
        Box::pin(async move { Ok(tokio::net::lookup_host(name).await?.filter(is_reached).collect()) })
    }
}
