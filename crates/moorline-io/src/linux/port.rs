//! A server's reuseport group as it passes to a successor, which may have another number of workers.
//!
//! The kernel numbers a group's sockets in the order of binding, and gives a closed one's number to the last. So only
//! the process that serves binds more, and only those at the end are ever closed.

use super::group::bind_member;
use super::members::has_strangers;
use super::steering;
use crate::Io;
use crate::socket::{SocketOptions, prepare};
use moorline_core::driver::SocketId;
use moorline_core::keys::Steering;
use socket2::Socket;
use std::io;
use std::net::SocketAddr;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::time::{Duration, Instant};

/// How long a predecessor that had more workers may take to close the sockets that it did not pass.
const RELEASE_WAIT: Duration = Duration::from_secs(1);

/// Every socket of a server's port, in the kernel's order. While they are open, no other server can have the port.
#[derive(Debug)]
pub struct Port {
    address: SocketAddr,
    options: SocketOptions,
    /// Each worker's established socket, each one's handshake socket if the kernel steers, and any for a successor.
    sockets: Vec<Socket>,
    workers: usize,
    is_steered: bool,
}

/// One worker's sockets, for [`Io::adopt`].
#[derive(Debug)]
pub struct WorkerSockets(pub(crate) Socket, pub(crate) Option<Socket>);

impl Port {
    /// That of the datapaths from [`open_server`](crate::open_server).
    pub fn of(datapaths: &[Box<dyn Io>], address: SocketAddr, options: SocketOptions) -> io::Result<Self> {
        let each = |id| datapaths.iter().filter_map(move |io| io.descriptor(id));
        let sockets = each(SocketId::ESTABLISHED).chain(each(SocketId::HANDSHAKE));
        let sockets = sockets.map(|socket| socket.try_clone_to_owned()).collect::<io::Result<_>>()?;
        Ok(Self::inherit(sockets, address, datapaths.len(), options))
    }

    /// From a predecessor's [`Self::sockets_for`] so many workers.
    pub fn inherit(sockets: Vec<OwnedFd>, address: SocketAddr, workers: usize, options: SocketOptions) -> Self {
        let is_steered = sockets.len() == 2 * workers;
        Self { address, options, sockets: sockets.into_iter().map(Socket::from).collect(), workers, is_steered }
    }

    /// Gives inherited sockets this server's options, once the predecessor can no longer serve on with them.
    pub fn set_options(&self) {
        if let Err(error) = self.sockets.iter().try_for_each(|socket| prepare(socket, self.address, self.options)) {
            tracing::warn!(%error, "the sockets keep their predecessor's options");
        }
    }

    /// Copies of this worker's.
    pub fn worker_sockets(&self, worker: usize) -> io::Result<WorkerSockets> {
        let handshake = self.is_steered.then(|| self.sockets[self.workers + worker].try_clone());
        Ok(WorkerSockets(self.sockets[worker].try_clone()?, handshake.transpose()?))
    }

    fn count_for(&self, workers: usize) -> usize {
        if self.is_steered { 2 * workers } else { workers }
    }

    /// Binds what a successor with more workers will need. Nothing is steered to those sockets yet.
    pub fn make_room_for(&mut self, workers: usize) -> io::Result<()> {
        let deadline = Instant::now() + RELEASE_WAIT;
        // Growing too soon only puts the sockets in another order than steering expects, and that is just a hint.
        let unknown = |error| {
            tracing::warn!(%error, "cannot check that an earlier process has closed its sockets");
            false
        };
        while workers > self.workers && has_strangers(&self.sockets, self.address).unwrap_or_else(unknown) {
            if Instant::now() > deadline {
                return Err(io::Error::other("there is no room for more workers until an earlier process has ended"));
            }
            std::thread::sleep(Duration::from_millis(5));
        }
        while self.sockets.len() < self.count_for(workers) {
            self.sockets.push(bind_member(self.address, self.options)?);
        }
        Ok(())
    }

    /// What a successor inherits, after [`Self::make_room_for`] its workers.
    pub fn sockets_for(&self, workers: usize) -> Vec<BorrowedFd<'_>> {
        self.sockets[..self.count_for(workers)].iter().map(AsFd::as_fd).collect()
    }

    /// Has the kernel deliver to the sockets of so many workers as `steering` has partitions.
    pub fn steer(&self, steering: &Steering) -> io::Result<()> {
        if self.is_steered { steering::attach(&self.sockets[0], steering, false) } else { Ok(()) }
    }

    /// Closes the sockets that were bound for a successor that failed.
    pub fn close_spares(&mut self) {
        self.sockets.truncate(self.count_for(self.workers));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::tests::{OPTIONS, receive};
    use std::net::UdpSocket;

    fn serve(workers: usize) -> Port {
        let first = crate::bind("127.0.0.1:0".parse().unwrap(), OPTIONS).unwrap();
        let address = crate::local_addr(&first).unwrap();
        Port::of(&crate::open_server(first, workers, OPTIONS).unwrap().0, address, OPTIONS).unwrap()
    }

    fn successor(port: &mut Port, workers: usize) -> io::Result<Port> {
        port.make_room_for(workers)?;
        let sockets = port.sockets_for(workers).into_iter().map(|socket| socket.try_clone_to_owned().unwrap());
        Ok(Port::inherit(sockets.collect(), port.address, workers, OPTIONS))
    }

    #[test]
    fn the_kernel_steers_to_the_right_worker_however_their_number_changes() {
        let (mut port, peer) = (serve(2), UdpSocket::bind("127.0.0.1:0").unwrap());
        for workers in [4, 3, 1, 2, 2, 5] {
            port.make_room_for(7).unwrap();
            port.close_spares();
            port = successor(&mut port, workers).unwrap();
            let steering = Steering::new(7, workers);
            port.steer(&steering).unwrap();
            let mut datapaths = crate::await_sockets(port.address, workers, OPTIONS).unwrap();
            datapaths.iter_mut().enumerate().for_each(|(worker, io)| io.adopt(port.worker_sockets(worker).unwrap()));
            for id in (0..50u64).map(|number| number.wrapping_mul(0xd6e8_feb8_6659_fd93).to_be_bytes()) {
                let forms = [(&[0x41][..], SocketId::ESTABLISHED), (&[0xc3, 0, 0, 0, 1, 8], SocketId::HANDSHAKE)];
                for (header, socket) in forms {
                    let datagram = [header, &id].concat();
                    peer.send_to(&datagram, port.address).unwrap();
                    assert_eq!(receive(&mut *datapaths[steering.partition_of(&id)], socket, 1)[0].0, datagram);
                }
            }
        }
    }

    #[test]
    fn a_group_does_not_grow_while_a_predecessor_holds_places_in_it() {
        let mut first = serve(3);
        let mut second = successor(&mut first, 1).unwrap();
        assert!(successor(&mut second, 2).unwrap_err().to_string().contains("earlier process"));
        drop(first);
        successor(&mut second, 2).unwrap();
    }

    #[test]
    fn a_group_grows_in_a_sandbox_that_lists_no_sockets() {
        let test = || {
            crate::linux::refuse(libc::SYS_socket, &[(2, libc::NETLINK_SOCK_DIAG)], libc::EPERM);
            successor(&mut serve(1), 2).unwrap();
        };
        std::thread::spawn(test).join().unwrap();
    }
}
