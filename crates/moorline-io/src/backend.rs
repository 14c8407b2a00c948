//! What the UDP datapath asks of a platform.

use crate::ReceiveBatch;
use crate::socket::SocketOptions;
use moorline_core::Transmit;
use moorline_core::driver::{Interest, SocketId, SocketStats};
use moorline_core::keys::Steering;
use socket2::Socket;
use std::io;
use std::net::SocketAddr;
use std::task::Waker;
use std::time::Duration;

/// Makes the kernel deliver each datagram to the worker that its connection ID names.
pub type Steer = Box<dyn FnOnce(&Steering) + Send>;

/// One platform's calls. None but `wait` blocks.
pub(crate) trait Backend: Send + Sized + 'static {
    #[cfg(unix)]
    type Socket: Send + std::os::fd::AsFd;
    #[cfg(not(unix))]
    type Socket: Send;

    fn new(options: SocketOptions) -> io::Result<Self>;
    fn adopt(socket: Socket) -> Self::Socket;
    /// Comes before the socket is closed. The host may have kept a duplicate, so that alone ends nothing.
    fn release(&mut self, _socket: &mut Self::Socket) {}
    /// Fills the empty batch, or else no more datagrams wait.
    fn receive(&mut self, socket: &Self::Socket, batch: &mut ReceiveBatch) -> io::Result<()>;
    fn send(&mut self, socket: &Self::Socket, is_v6: bool, transmits: &[Transmit<'_>]) -> io::Result<usize>;
    /// Both addresses are of one family.
    fn knows_next_hop(&mut self, _: &Self::Socket, _source: SocketAddr, _destination: SocketAddr) -> bool {
        false
    }
    /// Watches each entry as its `interest` says.
    fn wait(&mut self, entries: &mut [Entry<Self>], timeout: Option<Duration>) -> io::Result<()>;
    #[cfg(target_os = "linux")]
    fn watch_inbox(&mut self, _inbox: std::os::fd::OwnedFd) {}
    fn waker(&self) -> Waker;
    fn can_segment(socket: &Self::Socket) -> bool;
    fn stats(socket: &Self::Socket) -> SocketStats;
}

pub(crate) struct Entry<B: Backend> {
    pub socket: B::Socket,
    pub interest: Interest,
    /// The last wait found nothing to read, which saves the next receive its call.
    pub is_known_empty: bool,
    pub is_v6: bool,
    pub truncated: u32,
}

impl<B: Backend> Entry<B> {
    pub fn new(id: SocketId, socket: Socket, is_v6: bool) -> Self {
        let interest = Interest { socket: id, read: false, write: false };
        Self { socket: B::adopt(socket), interest, is_known_empty: false, is_v6, truncated: 0 }
    }
}
