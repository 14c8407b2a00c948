//! An AF_XDP socket on one of a device's queues, and the judgement of whether it still works.

use super::devices::Device;
use super::frame::ETHERNET_LEN;
use super::ring::{FRAME_SIZE, FRAMES, Mapping, Ring, SendRing};
use crate::now;
use crate::socket::SOCKET_BUFFER;
use moorline_core::{Instant, Micros};
use rustix::io::Errno;
use rustix::net::xdp::{SocketAddrXdp, SocketAddrXdpFlags, XDP_PGOFF_TX_RING, XDP_UMEM_PGOFF_COMPLETION_RING};
use rustix::net::xdp::{XdpUmemReg, XdpUmemRegFlags};
use rustix::net::{AddressFamily, SendFlags, SocketFlags, SocketType, sockopt};
use rustix::process::{Resource, getrlimit};
use socket2::Socket;
use std::io;
use std::os::fd::AsFd;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Duration;

/// A ring is given up when nothing has left it for this long, which keeps what waits behind it within P1's 50 ms.
const STALL: Micros = 20_000;
/// Or when the device has dropped every frame of so many calls in a row.
const DROPS_MAX: u32 = 64;
const PROOF_WAIT: Micros = 500_000;
/// For local experiments (IEEE 802). Nothing answers it.
const PROOF_ETHER_TYPE: u16 = 0x88b5;
/// Since Linux 6.17. Without it one call sends 32 frames.
const XDP_MAX_TX_SKB_BUDGET: libc::c_int = 9;

pub(super) const NO_LOCKED_MEMORY: io::ErrorKind = io::ErrorKind::QuotaExceeded;

/// Why a queue could not be used.
pub(super) enum Refusal {
    /// Another socket has it, or had until a moment ago.
    Busy,
    /// The device has fewer.
    NoSuchQueue,
    Other(io::Error),
}

pub(super) struct XdpSocket {
    socket: Socket,
    ring: SendRing,
    /// Since when frames have been owed and none has moved.
    stuck_since: Instant,
    drops_in_a_row: u32,
}

impl XdpSocket {
    /// Does all that needs a privilege, and takes no queue.
    fn unbound(device: &Device, queue: u32) -> io::Result<Self> {
        let explain = |what, error| explain(device, queue, what, error);
        let socket = new_socket().map_err(|(what, error)| explain(what, error))?;
        let ring = set_up_rings(&socket).map_err(|error| match Errno::from_io_error(&error) {
            Some(Errno::NOBUFS) => explain(
                "each queue needs 1 MiB of RLIMIT_MEMLOCK, or CAP_IPC_LOCK",
                io::Error::new(NO_LOCKED_MEMORY, error),
            ),
            _ => explain("cannot set up its rings", error),
        })?;
        Ok(Self { socket, ring, stuck_since: Instant::NEVER, drops_in_a_row: 0 })
    }

    /// Whether this process could have one, once a predecessor has given up its own. Locked memory counts by user.
    pub fn check_rights(device: &Device) -> io::Result<()> {
        let may_lock =
            getrlimit(Resource::Memlock).current.is_none_or(|limit| limit >= u64::from(FRAMES) * FRAME_SIZE as u64);
        Self::unbound(device, 0)
            .map(drop)
            .or_else(|error| if error.kind() == NO_LOCKED_MEMORY && may_lock { Ok(()) } else { Err(error) })
    }

    /// Binds the queue, and proves that a frame leaves by it.
    pub fn open(device: &Device, queue: u32) -> Result<Self, Refusal> {
        let explain = |what, error| Refusal::Other(explain(device, queue, what, error));
        let mut opened = Self::unbound(device, queue).map_err(Refusal::Other)?;
        let address = SocketAddrXdp::new(SocketAddrXdpFlags::XDP_COPY, device.index, queue);
        rustix::net::bind(&opened.socket, &address).map_err(|error| match error {
            Errno::BUSY => Refusal::Busy,
            Errno::INVAL if queue > 0 => Refusal::NoSuchQueue,
            _ => explain("cannot bind", error.into()),
        })?;
        opened.prove(device).map_err(|error| match error.kind() {
            // Linux binds a queue that only receives, and then sends nothing by it.
            io::ErrorKind::TimedOut if queue > 0 => Refusal::NoSuchQueue,
            _ => explain("it binds, but a frame does not leave", error),
        })?;
        Ok(opened)
    }

    /// The frame is addressed to the device itself, so a switch passes it to nobody.
    fn prove(&mut self, device: &Device) -> io::Result<()> {
        self.ring.push(libc::ETH_ZLEN as usize, |frame| {
            frame[..ETHERNET_LEN]
                .copy_from_slice(&[&device.mac[..], &device.mac, &PROOF_ETHER_TYPE.to_be_bytes()].concat());
        });
        let deadline = now() + PROOF_WAIT;
        while !self.ring.reclaim() {
            self.kick()?;
            if self.drops_in_a_row > 0 {
                return Err(io::Error::other("the device dropped it"));
            }
            if now() > deadline {
                return Err(io::ErrorKind::TimedOut.into());
            }
            std::thread::sleep(Duration::from_micros(100));
        }
        Ok(())
    }

    /// Has the kernel hand the waiting frames to the device, until that is full. Returns whether it took any.
    fn kick(&mut self) -> io::Result<bool> {
        self.ring.publish();
        let at_first = self.ring.waiting();
        let mut waiting = at_first;
        while waiting > 0 {
            let result = rustix::net::send(&self.socket, &[], SendFlags::DONTWAIT);
            let taken = std::mem::replace(&mut waiting, self.ring.waiting()) - waiting;
            match result {
                // The last frame that was taken has been dropped.
                Err(Errno::BUSY) => self.drops_in_a_row = if taken > 1 { 1 } else { self.drops_in_a_row + 1 },
                Ok(_) | Err(Errno::AGAIN | Errno::NOBUFS | Errno::NOMEM) if taken > 0 => self.drops_in_a_row = 0,
                Ok(_) | Err(Errno::AGAIN | Errno::NOBUFS | Errno::NOMEM) => {}
                Err(error) => return Err(error.into()),
            }
            if taken == 0 {
                break;
            }
        }
        Ok(waiting < at_first)
    }

    /// Returns whether frames wait. An error means that the socket no longer works.
    fn send(&mut self, fill: impl FnOnce(&mut SendRing)) -> io::Result<bool> {
        let has_reclaimed = self.ring.reclaim();
        fill(&mut self.ring);
        let has_moved = self.kick()? || has_reclaimed;
        if self.drops_in_a_row >= DROPS_MAX {
            return Err(io::Error::other("the device drops every frame"));
        }
        let is_waiting = self.ring.waiting() > 0;
        if has_moved || !(is_waiting || self.ring.free_frames() < super::SEGMENTS_MAX) {
            self.stuck_since = Instant::NEVER;
            return Ok(is_waiting);
        }
        self.stuck_since = self.stuck_since.min(now());
        if now() - self.stuck_since >= STALL {
            Err(io::Error::other("its frames do not leave"))
        } else {
            Ok(is_waiting)
        }
    }
}

/// The error comes with what is missing.
pub(super) fn new_socket() -> Result<Socket, (&'static str, io::Error)> {
    match rustix::net::socket_with(AddressFamily::XDP, SocketType::RAW, SocketFlags::CLOEXEC, None) {
        Ok(socket) => Ok(socket.into()),
        Err(error @ (Errno::PERM | Errno::ACCESS)) => Err(("the process needs CAP_NET_RAW", error.into())),
        Err(error) => Err(("the kernel or a sandbox does not offer it", error.into())),
    }
}

fn explain(device: &Device, queue: u32, what: &str, error: io::Error) -> io::Error {
    io::Error::new(error.kind(), format!("AF_XDP on queue {queue} of {}: {what}: {error}", device.name))
}

fn set_up_rings(socket: &Socket) -> io::Result<SendRing> {
    let len = FRAMES as usize * FRAME_SIZE;
    let frames = Mapping::anonymous(len)?;
    let (addr, chunk_size, flags) = (frames.address(), FRAME_SIZE as u32, XdpUmemRegFlags::empty());
    let memory = XdpUmemReg { addr, len: len as u64, chunk_size, headroom: 0, flags, tx_metadata_len: 0 };
    sockopt::set_xdp_umem_reg(socket, memory)?;
    // The kernel wants a fill ring even of a socket that never receives.
    sockopt::set_xdp_umem_fill_ring_size(socket, 1)?;
    sockopt::set_xdp_umem_completion_ring_size(socket, FRAMES)?;
    sockopt::set_xdp_tx_ring_size(socket, FRAMES)?;
    // Without these two, the kernel only takes fewer frames at a time.
    socket.set_send_buffer_size(SOCKET_BUFFER).ok();
    crate::socket::linux::set(socket, libc::SOL_XDP, XDP_MAX_TX_SKB_BUDGET, &FRAMES).ok();
    let offsets = sockopt::xdp_mmap_offsets(socket)?;
    let send = Ring::map(socket.as_fd(), XDP_PGOFF_TX_RING, offsets.tx)?;
    Ok(SendRing::new(frames, send, Ring::map(socket.as_fd(), XDP_UMEM_PGOFF_COMPLETION_RING, offsets.cr)?))
}

/// What became of a worker's use of a queue.
#[derive(Default)]
pub(super) struct Outcome {
    /// The device is full, and frames wait in the ring.
    pub is_waiting: bool,
    /// The socket has just been given up, with the frames in it.
    pub has_stalled: bool,
}

/// One of a device's queues. Workers share it only if they outnumber the queues. Opening and closing a socket take
/// milliseconds, so a worker only marks a broken one, and the monitor replaces it.
#[repr(align(128))]
pub(super) struct Queue {
    pub number: u32,
    socket: Mutex<Option<XdpSocket>>,
    is_working: AtomicBool,
}

impl Queue {
    pub fn new(number: u32, socket: XdpSocket) -> Self {
        Self { number, socket: Mutex::new(Some(socket)), is_working: AtomicBool::new(true) }
    }

    #[inline]
    pub fn is_working(&self) -> bool {
        self.is_working.load(Relaxed)
    }

    /// `fill` may push frames. It is not called if the queue is out of use.
    #[inline]
    pub fn send(&self, fill: impl FnOnce(&mut SendRing)) -> Outcome {
        match self.lock().as_mut().filter(|_| self.is_working()).map(|socket| socket.send(fill)) {
            None => Outcome::default(),
            Some(Ok(is_waiting)) => Outcome { is_waiting, has_stalled: false },
            Some(Err(error)) => {
                let has_stalled = self.is_working.swap(false, Relaxed);
                tracing::warn!(%error, queue = self.number, "an AF_XDP ring has stalled, so UDP sockets send until it is replaced");
                Outcome { is_waiting: false, has_stalled }
            }
        }
    }

    /// The old socket is closed outside the lock.
    pub fn replace(&self, socket: Option<XdpSocket>) {
        let mut place = self.lock();
        self.is_working.store(socket.is_some(), Relaxed);
        let old = std::mem::replace(&mut *place, socket);
        drop((place, old));
    }

    fn lock(&self) -> MutexGuard<'_, Option<XdpSocket>> {
        self.socket.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
