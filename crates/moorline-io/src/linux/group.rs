//! A server's reuseport group. The port itself is the server's lock (Rule 4), so only those who could take the port can
//! keep a server from starting, and the kernel releases it when the last socket closes.

use super::members::has_strangers;
use super::steering;
use crate::Steer;
use crate::socket::refusal::required;
use crate::socket::{SocketOptions, bind_when_released, local_addr, unbound};
use moorline_core::keys::Steering;
use socket2::Socket;
use std::io;
use std::net::SocketAddr;

/// One worker's established socket, and its handshake socket if the kernel steers.
pub(crate) type Pair = (Socket, Option<Socket>);

pub(crate) struct Group {
    pub workers: Vec<Pair>,
    /// For a cluster's control thread, if that was asked for and the kernel steers.
    pub control: Option<Socket>,
    pub steer: Steer,
}

/// Replaces `first`, which has proved that no other program has the port, with a group: each worker's established
/// socket, then each one's handshake socket, then any control socket. The kernel numbers them in the order of binding.
pub(crate) fn open_group(
    first: Socket,
    workers: usize,
    has_control: bool,
    options: SocketOptions,
) -> io::Result<Group> {
    let address = local_addr(&first)?;
    drop(first);
    let mut sockets = bind_members(address, 2 * workers + usize::from(has_control), options)?;
    let mut control = sockets.pop_if(|_| has_control);
    let (member, mut handshake) = (sockets[0].try_clone()?, sockets.split_off(workers));
    // Steering is only a hint. Without it the kernel hashes addresses, which would fill the handshake sockets too.
    let can_steer =
        steering::attach(&member, &Steering::new(0, workers), has_control).inspect_err(warn_unsteered).is_ok();
    if !can_steer {
        control = None;
        handshake.clear();
    }
    let mut handshake = handshake.into_iter();
    let steer = move |steering: &Steering| {
        if can_steer && let Err(error) = steering::attach(&member, steering, has_control) {
            warn_unsteered(&error);
        }
    };
    let workers = sockets.into_iter().map(|established| (established, handshake.next())).collect();
    Ok(Group { workers, control, steer: Box::new(steer) })
}

fn warn_unsteered(error: &io::Error) {
    tracing::warn!(%error, "the kernel refused the steering program, so workers pass packets to each other, which costs CPU");
}

/// Fails with `AddrInUse` if a server that started at the same moment has joined too. Whichever of the two looks later
/// sees the other's sockets, so both never go on.
fn bind_members(address: SocketAddr, count: usize, options: SocketOptions) -> io::Result<Vec<Socket>> {
    let sockets = (0..count).map(|_| bind_member(address, options)).collect::<io::Result<Vec<_>>>()?;
    match has_strangers(&sockets, address) {
        Ok(true) => return Err(io::ErrorKind::AddrInUse.into()),
        Ok(false) => {}
        Err(error) => tracing::warn!(%error, "cannot check that no other server started at the same moment"),
    }
    Ok(sockets)
}

pub(super) fn bind_member(address: SocketAddr, options: SocketOptions) -> io::Result<Socket> {
    let socket = unbound(address, options)?;
    // socket(7) wants it on every member before it is bound.
    required("SO_REUSEPORT", socket.set_reuse_port(true))?;
    bind_when_released(&socket, address).map(|()| socket)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::linux::refuse;
    use crate::tests::{OPTIONS, receive};
    use moorline_core::driver::SocketId;
    use std::net::UdpSocket;

    /// Both have found the port free, and neither had yet bound its group.
    #[test]
    fn of_two_servers_that_start_at_the_same_moment_only_one_gets_the_port() {
        for host in ["127.0.0.1:0", "[::]:0"] {
            let first = crate::bind(host.parse().unwrap(), OPTIONS).unwrap();
            let address = local_addr(&first).unwrap();
            let winner = open_group(first, 2, false, OPTIONS).unwrap();
            assert_eq!(bind_members(address, 2, OPTIONS).unwrap_err().kind(), io::ErrorKind::AddrInUse);
            drop(winner);
            bind_members(address, 2, OPTIONS).unwrap();
        }
    }

    #[test]
    fn where_the_kernel_refuses_to_steer_everything_arrives_on_the_established_socket() {
        let test = || {
            refuse(libc::SYS_setsockopt, &[(2, libc::SO_ATTACH_REUSEPORT_CBPF)], libc::EPERM);
            let first = crate::bind("127.0.0.1:0".parse().unwrap(), OPTIONS).unwrap();
            let address = local_addr(&first).unwrap();
            let (mut datapaths, steer) = crate::open_server(first, 1, OPTIONS).unwrap();
            steer(&Steering::new(7, 1));
            for first_byte in (0..=255).step_by(8) {
                UdpSocket::bind("127.0.0.1:0").unwrap().send_to(&[first_byte; 30], address).unwrap();
                assert_eq!(receive(&mut *datapaths[0], SocketId::ESTABLISHED, 1)[0].0, [first_byte; 30]);
            }
        };
        std::thread::spawn(test).join().unwrap();
    }

    #[test]
    fn control_datagrams_have_a_socket_that_a_full_worker_does_not_share() {
        let first = crate::bind("127.0.0.1:0".parse().unwrap(), OPTIONS).unwrap();
        let address = local_addr(&first).unwrap();
        let (mut datapaths, steer, control) = crate::open_cluster_server(first, false, 1, OPTIONS).unwrap();
        let control = &control.sockets[0];
        steer(&Steering::new(7, 1));
        let peer = UdpSocket::bind("127.0.0.1:0").unwrap();
        let (short, long) = ([&b"\x40ctrl"[..], &[0; 1200]].concat(), [&b"\xc0ctrm"[..], &[0; 1200]].concat());
        for _ in 0..10_000 {
            peer.send_to(&short, address).unwrap();
            peer.send_to(&long, address).unwrap();
        }
        let beat = [&moorline_core::keys::CONTROL_PREFIX[..], &[7; 30]].concat();
        peer.send_to(&beat, address).unwrap();

        control.set_nonblocking(false).unwrap();
        control.set_read_timeout(Some(std::time::Duration::from_secs(20))).unwrap();
        let mut received = [0; 2000];
        let len = control.recv(&mut received).unwrap();
        assert_eq!(received[..len], beat);
        for (socket, datagram) in [(SocketId::ESTABLISHED, short), (SocketId::HANDSHAKE, long)] {
            assert!(datapaths[0].stats(socket).drops > 0, "the worker's socket has overflowed");
            assert_eq!(receive(&mut *datapaths[0], socket, 1)[0].0, datagram);
        }
    }

    #[test]
    fn a_twin_is_always_seen_and_never_imagined_while_other_sockets_come_and_go() {
        let first = crate::bind("127.0.0.1:0".parse().unwrap(), OPTIONS).unwrap();
        let address = local_addr(&first).unwrap();
        drop(first);
        let ours = bind_members(address, 2, OPTIONS).unwrap();
        let (running, is_running) = std::sync::mpsc::channel::<()>();
        let churn = std::thread::spawn(move || {
            while is_running.try_recv() == Err(std::sync::mpsc::TryRecvError::Empty) {
                drop(Vec::from_iter((0..40).map(|_| UdpSocket::bind("127.0.0.2:0").unwrap())));
            }
        });
        (0..1000).for_each(|_| assert!(!has_strangers(&ours, address).unwrap()));
        let _twin = bind_member(address, OPTIONS).unwrap();
        (0..1000).for_each(|_| assert!(has_strangers(&ours, address).unwrap()));
        drop(running);
        churn.join().unwrap();
    }
}
