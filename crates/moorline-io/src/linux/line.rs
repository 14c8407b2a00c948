//! The Unix socket between a server and its successor. It carries keys, so both ends check the other's user.
//!
//! Its name is abstract. Such a name belongs to the network namespace, as the server's port does, and needs no disk.
//! Anybody can bind one, so it ends in a number that nobody can foresee, and a successor looks it up.

use crate::socket::refusal::required;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::Errno;
use rustix::net::{
    AddressFamily, RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, ReturnFlags, SendAncillaryBuffer,
    SendAncillaryMessage, SendFlags, Shutdown, SocketAddrUnix, SocketFlags, SocketType, sockopt,
};
use std::collections::{BTreeSet, VecDeque};
use std::io::ErrorKind::{InvalidData, PermissionDenied, TimedOut, UnexpectedEof};
use std::io::{IoSlice, IoSliceMut};
use std::mem::MaybeUninit;
use std::net::SocketAddr;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::time::{Duration, Instant};
use std::{fs, io};

/// A message's length, and then its kind.
const HEAD_LEN: usize = 5;
/// The kernel passes at most 253 in one call (unix(7)).
const DESCRIPTORS_MAX: usize = 250;
/// The kind of the empty messages that carry descriptors ahead of their own message.
const DESCRIPTORS: u8 = 0;
const SEND_BUFFER: usize = 1 << 20;
/// How long a call waits for a place in a backlog.
const BUSY_MAX: Duration = Duration::from_secs(2);

fn prefix(address: SocketAddr) -> String {
    format!("moorline/{address}/")
}

fn unix_socket() -> io::Result<OwnedFd> {
    let flags = SocketFlags::CLOEXEC | SocketFlags::NONBLOCK;
    Ok(rustix::net::socket_with(AddressFamily::UNIX, SocketType::STREAM, flags, None)?)
}

/// Whether other users can look like this one (user_namespaces(7)).
fn is_ambiguous(user: u32) -> bool {
    let read = |path| fs::read_to_string(path).unwrap_or_default();
    let overflow = read("/proc/sys/kernel/overflowuid").trim().parse().unwrap_or(65534);
    user == overflow && !maps_every_user(&read("/proc/self/uid_map"))
}

fn maps_every_user(uid_map: &str) -> bool {
    let counts = uid_map.lines().filter_map(|range| range.split_whitespace().nth(2)?.parse::<u64>().ok());
    counts.sum::<u64>() >= u32::MAX.into()
}

/// Where a server waits for successors.
#[derive(Debug)]
pub struct LineListener(OwnedFd);

impl LineListener {
    /// For the server at `address`. `secret` must be random.
    pub fn bind(address: SocketAddr, secret: u64) -> io::Result<Self> {
        let (socket, name) = (unix_socket()?, format!("{}{secret:016x}", prefix(address)));
        rustix::net::bind(&socket, &SocketAddrUnix::new_abstract_name(name.as_bytes())?)?;
        rustix::net::listen(&socket, 128)?;
        Ok(Self(socket))
    }

    /// Waits for a successor. `None` once `stop` is readable or closed. Another user's process is an error.
    pub fn accept(&self, stop: BorrowedFd<'_>) -> io::Result<Option<Line>> {
        loop {
            let mut watched = [PollFd::new(&stop, PollFlags::IN), PollFd::new(&self.0, PollFlags::IN)];
            rustix::io::retry_on_intr(|| poll(&mut watched, None))?;
            if !watched[0].revents().is_empty() {
                return Ok(None);
            }
            match rustix::net::accept_with(&self.0, SocketFlags::CLOEXEC | SocketFlags::NONBLOCK) {
                Err(Errno::AGAIN) => {}
                socket => {
                    let name = SocketAddrUnix::try_from(rustix::net::getsockname(&self.0)?)?;
                    return Line::checked(socket?, name.abstract_name().unwrap_or_default().into()).map(Some);
                }
            }
        }
    }
}

impl AsFd for LineListener {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }
}

impl From<OwnedFd> for LineListener {
    fn from(inherited: OwnedFd) -> Self {
        Self(inherited)
    }
}

/// What a [`Line`] delivers.
#[derive(Debug)]
pub struct Message {
    /// Any but 0.
    pub kind: u8,
    /// What the kind says.
    pub body: Vec<u8>,
    /// In the order in which they were sent.
    pub descriptors: Vec<OwnedFd>,
}

/// A connection to a process of the same user. A message arrives whole or not at all.
#[derive(Debug)]
pub struct Line {
    socket: OwnedFd,
    peer_pid: u32,
    name: Vec<u8>,
}

impl Line {
    /// Calls the server at `address`, if one waits for successors.
    pub fn dial(address: SocketAddr) -> io::Result<Option<Self>> {
        // Names need not be text. In proc_net(5) an abstract one begins with an at sign.
        let (table, prefix) = (fs::read("/proc/thread-self/net/unix")?, prefix(address));
        let table = String::from_utf8_lossy(&table);
        let names = table.lines().filter_map(|row| row.split_whitespace().nth(7)?.strip_prefix('@'));
        let mut names = VecDeque::from_iter(BTreeSet::from_iter(names.filter(|name| name.starts_with(&prefix))));
        let (mut outcome, mut untried, began) = (Ok(None), names.len(), Instant::now());
        while let Some(name) = names.pop_front() {
            let socket = unix_socket()?;
            // Anybody can fill a listener's backlog, and only a call that waits gets a place then. Anybody can also
            // pose as a server with a full one, so all are tried first, and then each in turn.
            let waits = untried == 0;
            untried -= usize::from(!waits);
            if waits && began.elapsed() > BUSY_MAX {
                return Err(io::Error::new(TimedOut, "its line is busy with other callers"));
            }
            rustix::io::ioctl_fionbio(&socket, !waits)?;
            required("SO_SNDTIMEO", sockopt::set_socket_timeout(&socket, sockopt::Timeout::Send, Some(BUSY_MAX / 20)))?;
            match SocketAddrUnix::new_abstract_name(name.as_bytes()).and_then(|it| rustix::net::connect(&socket, &it)) {
                Ok(()) => {
                    rustix::io::ioctl_fionbio(&socket, true)?;
                    outcome = Self::checked(socket, name.into()).map(Some);
                    if outcome.is_ok() {
                        break;
                    }
                }
                Err(Errno::AGAIN | Errno::INTR) => names.push_back(name),
                Err(_) => {}
            }
        }
        outcome
    }

    /// Calls the listener that has this [name](Self::name), in whichever process has it now. `None` if none has.
    pub fn dial_again(name: &[u8]) -> io::Result<Option<Self>> {
        let socket = unix_socket()?;
        match rustix::net::connect(&socket, &SocketAddrUnix::new_abstract_name(name)?) {
            Err(Errno::CONNREFUSED) => Ok(None),
            outcome => outcome.map_err(io::Error::from).and_then(|()| Self::checked(socket, name.into())).map(Some),
        }
    }

    fn checked(socket: OwnedFd, name: Vec<u8>) -> io::Result<Self> {
        // Not rustix's call, which has no room for the 0 of a process in another PID namespace.
        let [peer_pid, theirs, _group] =
            super::options::get(&socket, libc::SOL_SOCKET, libc::SO_PEERCRED).ok_or_else(io::Error::last_os_error)?;
        let ours = rustix::process::geteuid().as_raw();
        if theirs != ours {
            let cause = format!("the other process runs as user {theirs}, and this one as user {ours}");
            return Err(io::Error::new(PermissionDenied, cause));
        }
        if is_ambiguous(ours) {
            let cause =
                format!("this user namespace shows all users that it does not map as {ours}, like this process");
            return Err(io::Error::new(PermissionDenied, cause));
        }
        // The less often the two ends wait for each other, the shorter the freeze.
        sockopt::set_socket_send_buffer_size(&socket, SEND_BUFFER).ok();
        Ok(Self { socket, peer_pid, name })
    }

    /// The ID of the process that dialled, or 0 if that is in another PID namespace.
    pub fn peer_pid(&self) -> u32 {
        self.peer_pid
    }

    /// The listener's, which no other can have while that is open.
    pub fn name(&self) -> &[u8] {
        &self.name
    }

    /// Whether the other process is known to be, and not in one above, beside or below it.
    pub fn is_in_our_pid_namespace(&self) -> bool {
        // A process has an ID in its own namespace and in each above it (proc_pid_status(5)).
        let depth = |process: &str| {
            let status = fs::read(format!("/proc/{process}/status")).ok()?;
            let status = String::from_utf8_lossy(&status);
            Some(status.lines().find_map(|line| line.strip_prefix("NSpid:")).map(|ids| ids.split_whitespace().count()))
        };
        let theirs = Some(self.peer_pid).filter(|&pid| pid != 0).and_then(|pid| depth(&pid.to_string()));
        theirs.is_some() && theirs == depth("self")
    }

    /// Ends the line for every thread that uses it. What was sent can still be received.
    pub fn hang_up(&self) {
        rustix::net::shutdown(&self.socket, Shutdown::Both).ok();
    }

    /// After an error the other end never gets the message, nor any later one, whose bytes could complete it.
    pub fn send(&self, kind: u8, body: &[&[u8]], descriptors: &[BorrowedFd<'_>], deadline: Instant) -> io::Result<()> {
        debug_assert_ne!(kind, DESCRIPTORS);
        let sent =
            descriptors.chunks(DESCRIPTORS_MAX).try_for_each(|some| self.write(DESCRIPTORS, &[], some, deadline));
        let sent = sent.and_then(|()| self.write(kind, body, &[], deadline));
        sent.inspect_err(|_| _ = rustix::net::shutdown(&self.socket, Shutdown::Write))
    }

    fn write(&self, kind: u8, body: &[&[u8]], descriptors: &[BorrowedFd<'_>], deadline: Instant) -> io::Result<()> {
        let len = u32::try_from(body.iter().map(|part| part.len()).sum::<usize>()).map_err(io::Error::other)?;
        let (len, kind) = (len.to_be_bytes(), [kind]);
        let mut parts = Vec::from_iter([&len[..], &kind].into_iter().chain(body.iter().copied()).map(IoSlice::new));
        let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(DESCRIPTORS_MAX))];
        let (mut rest, mut control) = (&mut parts[..], SendAncillaryBuffer::new(&mut space));
        if !descriptors.is_empty() {
            control.push(SendAncillaryMessage::ScmRights(descriptors));
        }
        while !rest.is_empty() {
            match rustix::net::sendmsg(&self.socket, rest, &mut control, SendFlags::NOSIGNAL) {
                Ok(sent) => {
                    IoSlice::advance_slices(&mut rest, sent);
                    control.clear();
                }
                Err(Errno::AGAIN) if self.wait(PollFlags::OUT, deadline)? => {}
                Err(Errno::AGAIN) => return Err(silent()),
                Err(Errno::PIPE | Errno::CONNRESET) => return Err(gone()),
                Err(error) => return Err(error.into()),
            }
        }
        Ok(())
    }

    /// At the deadline the line stops taking messages, and one that had arrived whole is still returned. So if this
    /// times out, the other end's `send` fails.
    pub fn receive(&self, deadline: Instant) -> io::Result<Message> {
        let mut descriptors = Vec::new();
        loop {
            let mut head = [0; HEAD_LEN];
            self.read(&mut head, &mut descriptors, deadline)?;
            let [len @ .., kind] = head;
            let mut body = vec![0; u32::from_be_bytes(len) as usize];
            self.read(&mut body, &mut descriptors, deadline)?;
            if kind != DESCRIPTORS {
                return Ok(Message { kind, body, descriptors });
            }
        }
    }

    fn read(&self, mut rest: &mut [u8], descriptors: &mut Vec<OwnedFd>, deadline: Instant) -> io::Result<()> {
        let mut is_shut = false;
        while !rest.is_empty() {
            let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(DESCRIPTORS_MAX))];
            let (mut control, into) = (RecvAncillaryBuffer::new(&mut space), &mut [IoSliceMut::new(rest)]);
            let received = match rustix::net::recvmsg(&self.socket, into, &mut control, RecvFlags::CMSG_CLOEXEC) {
                Ok(received) if received.flags.contains(ReturnFlags::CTRUNC) => {
                    return Err(io::Error::new(InvalidData, "this process may open no more descriptors"));
                }
                Ok(received) if received.bytes > 0 => received.bytes,
                Ok(_) | Err(Errno::AGAIN) if is_shut => return Err(silent()),
                Ok(_) | Err(Errno::CONNRESET) => return Err(gone()),
                Err(Errno::AGAIN) if self.wait(PollFlags::IN, deadline)? => 0,
                Err(Errno::AGAIN) => {
                    rustix::net::shutdown(&self.socket, Shutdown::Read)?;
                    is_shut = true;
                    0
                }
                Err(error) => return Err(error.into()),
            };
            for message in control.drain() {
                if let RecvAncillaryMessage::ScmRights(passed) = message {
                    descriptors.extend(passed);
                }
            }
            rest = &mut rest[received..];
        }
        Ok(())
    }

    /// Returns false at the deadline.
    fn wait(&self, flags: PollFlags, deadline: Instant) -> io::Result<bool> {
        let left = || Timespec::try_from(deadline.saturating_duration_since(Instant::now())).ok();
        Ok(rustix::io::retry_on_intr(|| poll(&mut [PollFd::new(&self.socket, flags)], left().as_ref()))? > 0)
    }
}

fn silent() -> io::Error {
    io::Error::new(TimedOut, "the other process did not answer in time")
}

fn gone() -> io::Error {
    io::Error::new(UnexpectedEof, "the other process has ended or given up")
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::net::UdpSocket;
    use std::os::unix::net::UnixStream;

    fn later() -> Instant {
        Instant::now() + Duration::from_secs(60)
    }

    /// The socket keeps other tests from the address.
    fn listen() -> (LineListener, SocketAddr, UdpSocket) {
        let port = UdpSocket::bind("127.0.0.1:0").unwrap();
        let address = port.local_addr().unwrap();
        (LineListener::bind(address, u64::MAX).unwrap(), address, port)
    }

    fn accept(listener: &LineListener) -> io::Result<Option<Line>> {
        let (stop, _open) = UnixStream::pair().unwrap();
        listener.accept(stop.as_fd())
    }

    fn pair() -> (Line, Line) {
        let (listener, address, _port) = listen();
        (Line::dial(address).unwrap().unwrap(), accept(&listener).unwrap().unwrap())
    }

    #[test]
    fn a_long_message_arrives_with_more_descriptors_than_one_call_passes() {
        let ((one, other), body) = (pair(), Vec::from_iter((0..3_000_000u32).map(|at| (at % 251) as u8)));
        let ports = [(); 2].map(|()| UdpSocket::bind("127.0.0.1:0").unwrap());
        let descriptors = Vec::from_iter(ports.iter().map(AsFd::as_fd).cycle().take(DESCRIPTORS_MAX + 3));
        let message = std::thread::scope(|scope| {
            scope.spawn(|| one.send(7, &[&body[..9], &[], &body[9..]], &descriptors, later()).unwrap());
            other.receive(later()).unwrap()
        });
        assert!(message.kind == 7 && message.body == body && message.descriptors.len() == descriptors.len());
        for (passed, port) in message.descriptors.into_iter().zip(ports.iter().cycle()) {
            assert_eq!(UdpSocket::from(passed).local_addr().unwrap(), port.local_addr().unwrap());
        }
    }

    #[test]
    fn a_message_counts_as_sent_exactly_if_it_can_be_received() {
        let (one, other) = pair();
        assert_eq!(other.receive(Instant::now()).unwrap_err().kind(), TimedOut);
        assert_eq!(one.send(1, &[], &[], later()).unwrap_err().kind(), UnexpectedEof);

        let (one, other) = pair();
        one.send(1, &[b"whole"], &[], later()).unwrap();
        assert_eq!(one.send(2, &[&vec![0; 64 << 20]], &[], Instant::now()).unwrap_err().kind(), TimedOut);
        drop(one);
        assert_eq!(other.receive(Instant::now()).unwrap().body, b"whole");
        assert_eq!(other.receive(later()).unwrap_err().kind(), UnexpectedEof);
    }

    #[test]
    fn a_later_message_cannot_complete_one_that_was_cut_short() {
        let ((one, other), body) = (pair(), vec![0; 16 << 20]);
        assert_eq!(one.send(1, &[&body], &[], Instant::now()).unwrap_err().kind(), TimedOut);
        std::thread::scope(|scope| {
            scope.spawn(move || one.send(2, &[&body], &[], later()));
            let received = other.receive(later()).map(|message| message.kind);
            other.hang_up();
            assert_eq!(received.map_err(|error| error.kind()), Err(UnexpectedEof));
        });
    }

    #[test]
    fn a_call_waits_for_a_place_in_a_backlog_that_others_have_filled() {
        let (listener, address, _port) = listen();
        let name = rustix::net::getsockname(&listener).unwrap();
        let call = || Some(unix_socket().unwrap()).filter(|socket| rustix::net::connect(socket, &name).is_ok());
        while call().is_some() {}
        std::thread::scope(|scope| {
            let dialled = scope.spawn(|| Line::dial(address));
            std::thread::sleep(Duration::from_millis(100));
            accept(&listener).unwrap();
            assert!(dialled.join().unwrap().unwrap().is_some());
        });
    }

    #[test]
    fn only_a_namespace_that_maps_every_user_can_tell_nobody_from_the_rest() {
        assert!(maps_every_user("         0          0 4294967295\n"));
        assert!(
            !maps_every_user("0 100000 65536\n") && !maps_every_user("0 0 1\n65534 1000 1\n") && !maps_every_user("")
        );
    }

    #[test]
    fn another_user_can_neither_call_nor_answer_nor_stand_in_the_way() {
        if !rustix::process::geteuid().is_root() {
            return eprintln!("only root can be two users");
        }
        fn as_nobody<T: Send>(work: impl FnOnce() -> T + Send) -> T {
            let nobody = rustix::process::Uid::from_raw(65534);
            let work = || rustix::thread::set_thread_uid(nobody).map(|()| work());
            std::thread::scope(|scope| scope.spawn(work).join()).unwrap().unwrap()
        }
        let (listener, address, _port) = listen();
        assert_eq!(as_nobody(|| Line::dial(address)).unwrap_err().kind(), PermissionDenied);
        assert_eq!(accept(&listener).unwrap_err().kind(), PermissionDenied);

        let _tried_first = as_nobody(|| LineListener::bind(address, 0).unwrap());
        Line::dial(address).unwrap().unwrap().send(1, &[b"key"], &[], later()).unwrap();
        assert_eq!(accept(&listener).unwrap().unwrap().receive(later()).unwrap().body, b"key");
    }
}
