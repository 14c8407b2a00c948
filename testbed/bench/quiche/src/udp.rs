//! Batched reads and writes on a UDP socket.

use socket2::{SockAddr, SockAddrStorage};
use std::mem::zeroed;
use std::net::{SocketAddr, UdpSocket};
use std::os::fd::{AsRawFd, RawFd};

pub const MAX_DATAGRAM: usize = 1452;
pub const BATCH: usize = 64;
const SLOT: usize = 1536;
const MAX_SEGMENTS: usize = 44;
const SEND_ARENA: usize = 256 << 10;

/// Buffers for `recvmmsg`. The headers point into the other vectors, which never grow.
pub struct Inbound {
    data: Vec<u8>,
    names: Vec<libc::sockaddr_storage>,
    _vectors: Vec<libc::iovec>,
    headers: Vec<libc::mmsghdr>,
}

impl Inbound {
    pub fn new() -> Self {
        let mut data = vec![0; BATCH * SLOT];
        // SAFETY: all zeroes is valid for these C structures.
        let (mut names, mut headers): (Vec<libc::sockaddr_storage>, Vec<libc::mmsghdr>) =
            unsafe { (vec![zeroed(); BATCH], vec![zeroed(); BATCH]) };
        let vector = |slot: &mut [u8]| libc::iovec { iov_base: slot.as_mut_ptr().cast(), iov_len: SLOT };
        let mut vectors: Vec<_> = data.chunks_mut(SLOT).map(vector).collect();
        for ((header, name), vector) in headers.iter_mut().zip(&mut names).zip(&mut vectors) {
            header.msg_hdr.msg_namelen = size_of_val(name) as u32;
            header.msg_hdr.msg_name = std::ptr::from_mut(name).cast();
            header.msg_hdr.msg_iov = vector;
            header.msg_hdr.msg_iovlen = 1;
        }
        Self { data, names, _vectors: vectors, headers }
    }

    /// Reads the datagrams that are waiting, up to [`BATCH`], and returns how many.
    pub fn read(&mut self, socket: &UdpSocket) -> usize {
        let (fd, headers) = (socket.as_raw_fd(), self.headers.as_mut_ptr());
        // SAFETY: the headers describe live buffers. One socket's addresses are all one length.
        unsafe { libc::recvmmsg(fd, headers, BATCH as u32, 0, std::ptr::null_mut()) }.max(0) as usize
    }

    pub fn datagram(&mut self, i: usize) -> Option<(&mut [u8], SocketAddr)> {
        let header = &self.headers[i];
        let mut storage = SockAddrStorage::zeroed();
        // SAFETY: the kernel wrote an address of this length.
        let from = unsafe {
            *storage.view_as::<libc::sockaddr_storage>() = self.names[i];
            SockAddr::new(storage, header.msg_hdr.msg_namelen)
        };
        Some((&mut self.data[i * SLOT..][..header.msg_len as usize], from.as_socket()?))
    }
}

/// Datagrams to one address that leave as one GSO send. All but the last are `segment` long.
struct Run {
    to: SocketAddr,
    start: usize,
    len: usize,
    segment: usize,
}

#[repr(C)]
struct SegmentControl {
    header: libc::cmsghdr,
    size: u16,
}

/// Collects datagrams for one `sendmmsg`.
pub struct Outbound {
    fd: RawFd,
    data: Vec<u8>,
    used: usize,
    runs: Vec<Run>,
    parts: Vec<(SockAddr, libc::iovec, SegmentControl)>,
    headers: Vec<libc::mmsghdr>,
}

impl Outbound {
    pub fn new(socket: &UdpSocket) -> Self {
        let (runs, parts, headers) = Default::default();
        Self { fd: socket.as_raw_fd(), data: vec![0; SEND_ARENA], used: 0, runs, parts, headers }
    }

    /// Space for the next datagram.
    pub fn space(&mut self) -> &mut [u8] {
        if self.runs.len() == BATCH || self.used + MAX_DATAGRAM > SEND_ARENA {
            self.flush();
        }
        &mut self.data[self.used..][..MAX_DATAGRAM]
    }

    /// Queues the first `len` bytes of the last [`Self::space`].
    pub fn commit(&mut self, len: usize, to: SocketAddr) {
        match self.runs.last_mut() {
            Some(run)
                if run.to == to
                    && len <= run.segment
                    && run.len % run.segment == 0
                    && run.len < MAX_SEGMENTS * run.segment =>
            {
                run.len += len;
            }
            _ => self.runs.push(Run { to, start: self.used, len, segment: len }),
        }
        self.used += len;
    }

    /// Sends what is queued. A datagram that the kernel refuses is lost, and QUIC repairs that.
    pub fn flush(&mut self) {
        self.parts.clear();
        self.headers.clear();
        for run in &self.runs {
            let vector = libc::iovec { iov_base: self.data[run.start..].as_mut_ptr().cast(), iov_len: run.len };
            let header = libc::cmsghdr {
                cmsg_len: size_of::<libc::cmsghdr>() + size_of::<u16>(),
                cmsg_level: libc::SOL_UDP,
                cmsg_type: libc::UDP_SEGMENT,
            };
            self.parts.push((run.to.into(), vector, SegmentControl { header, size: run.segment as u16 }));
        }
        for (run, (to, vector, control)) in self.runs.drain(..).zip(&mut self.parts) {
            // SAFETY: all zeroes is a valid `msghdr`.
            let mut message: libc::msghdr = unsafe { zeroed() };
            message.msg_name = to.as_ptr().cast_mut().cast();
            message.msg_namelen = to.len();
            message.msg_iov = vector;
            message.msg_iovlen = 1;
            if run.len > run.segment {
                message.msg_controllen = size_of_val(control);
                message.msg_control = std::ptr::from_mut(control).cast();
            }
            self.headers.push(libc::mmsghdr { msg_hdr: message, msg_len: 0 });
        }
        let mut rest = &mut self.headers[..];
        while !rest.is_empty() {
            // SAFETY: the headers point into `parts` and `data`, which have not changed since.
            let sent = unsafe { libc::sendmmsg(self.fd, rest.as_mut_ptr(), rest.len() as u32, 0) };
            rest = &mut rest[sent.max(1) as usize..];
        }
        self.used = 0;
    }
}
