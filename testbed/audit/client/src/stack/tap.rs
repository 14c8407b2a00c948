//! A socket that notes the connection IDs of the short-header datagrams that pass through it.

use audit_record::{Log, json, unix_time};
use quinn::udp::{RecvMeta, Transmit};
use quinn::{AsyncUdpSocket, Runtime, TokioRuntime, UdpPoller};
use std::collections::HashSet;
use std::fmt;
use std::io::{self, IoSliceMut};
use std::net::{SocketAddr, UdpSocket};
use std::os::fd::{AsRawFd, RawFd};
use std::pin::Pin;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll, ready};
use std::time::Duration;

/// A short header does not give the length of its ID.
const SERVER_ID_BYTES: usize = 17;
const PHONE_ID_BYTES: usize = 8;
const LONG_HEADER: u8 = 0x80;
/// No ACK, close or batch of IDs is as large.
const LARGE_BYTES: usize = 600;
/// socket(7).
const SIOCGSTAMPNS: libc::Ioctl = 0x8907;

/// Which datagrams are noted.
#[derive(Clone, Copy, PartialEq)]
pub enum Detail {
    /// The first with each ID.
    NewIds,
    /// All, which suits a phone that has few. Arrivals bear the kernel's time, which no stall of the phone can put off.
    Everything,
}

/// One port of one phone.
pub struct Tap {
    socket: Arc<dyn AsyncUdpSocket>,
    descriptor: RawFd,
    port: u16,
    log: Log,
    detail: Detail,
    seen: Mutex<HashSet<Vec<u8>>>,
    loses_next_large: AtomicBool,
}

impl Tap {
    pub fn new(socket: UdpSocket, log: Log, detail: Detail) -> io::Result<Arc<Self>> {
        let (descriptor, port) = (socket.as_raw_fd(), socket.local_addr()?.port());
        let socket = TokioRuntime.wrap_udp_socket(socket)?;
        let tap =
            Self { socket, descriptor, port, log, detail, seen: Mutex::default(), loses_next_large: false.into() };
        // The first request turns the kernel's stamps on.
        tap.last_arrival();
        Ok(Arc::new(tap))
    }

    /// Loses the next large datagram that arrives, and those that the kernel has joined to it.
    pub fn lose_next_large(&self) {
        self.loses_next_large.store(true, Relaxed);
    }

    /// When the kernel got the datagram that was read last.
    fn last_arrival(&self) -> Option<Duration> {
        let mut stamp = libc::timespec { tv_sec: 0, tv_nsec: 0 };
        // SAFETY: `self.socket` keeps the descriptor open, and this request writes one `timespec`.
        let known = self.detail == Detail::Everything
            && unsafe { libc::ioctl(self.descriptor, SIOCGSTAMPNS, &raw mut stamp) } == 0;
        known.then(|| Duration::new(stamp.tv_sec as u64, stamp.tv_nsec as u32))
    }

    fn note(&self, time: Duration, event: &str, datagrams: &[u8], stride: usize, id_bytes: usize) {
        let short = datagrams.chunks(stride.max(1)).filter(|datagram| datagram[0] & LONG_HEADER == 0);
        for id in short.filter_map(|datagram| datagram.get(1..=id_bytes)) {
            if self.detail == Detail::Everything || self.seen.lock().expect("no holder panics").insert(id.to_vec()) {
                self.log.note_at(time, event, json!({"port": self.port, "id": hex::encode(id)}));
            }
        }
    }
}

impl AsyncUdpSocket for Tap {
    fn try_send(&self, transmit: &Transmit<'_>) -> io::Result<()> {
        // Noted first, or another thread could note the answer before it.
        self.note(unix_time(), "out", transmit.contents, transmit.segment_size.unwrap_or(usize::MAX), SERVER_ID_BYTES);
        self.socket.try_send(transmit)
    }

    fn poll_recv(
        &self,
        context: &mut Context<'_>,
        buffers: &mut [IoSliceMut<'_>],
        details: &mut [RecvMeta],
    ) -> Poll<io::Result<usize>> {
        // The kernel keeps only the last one's time.
        let batch = if self.detail == Detail::Everything { 1 } else { buffers.len() };
        let count = ready!(self.socket.poll_recv(context, &mut buffers[..batch], &mut details[..batch]))?;
        let arrived = self.last_arrival().unwrap_or_else(unix_time);
        for (buffer, received) in buffers.iter().zip(&mut details[..count]) {
            if received.stride >= LARGE_BYTES && self.loses_next_large.swap(false, Relaxed) {
                received.len = 0;
            }
            self.note(arrived, "in", &buffer[..received.len], received.stride, PHONE_ID_BYTES);
        }
        Poll::Ready(Ok(count))
    }

    fn create_io_poller(self: Arc<Self>) -> Pin<Box<dyn UdpPoller>> {
        self.socket.clone().create_io_poller()
    }

    fn local_addr(&self) -> io::Result<SocketAddr> {
        self.socket.local_addr()
    }

    fn max_transmit_segments(&self) -> usize {
        self.socket.max_transmit_segments()
    }

    fn max_receive_segments(&self) -> usize {
        self.socket.max_receive_segments()
    }

    fn may_fragment(&self) -> bool {
        self.socket.may_fragment()
    }
}

impl fmt::Debug for Tap {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.socket.fmt(formatter)
    }
}
