//! Sockets that a host supplies, in the states in which hosts leave them.

#![cfg(target_os = "linux")]

mod support;

use moorline::{Driver, Metric, Next, now};
use std::net::UdpSocket;
use std::os::fd::AsRawFd;
use std::thread;
use std::time::Duration;
use support::ANY_PORT;
use support::handlers::{Phone, client, echo, eventually, server};

/// Steps the worker until it has nothing to do, and says whether it then sleeps for as long as it is asked.
fn sleeps(driver: &mut Driver) -> bool {
    while driver.step() == Next::Again {}
    let started = std::time::Instant::now();
    driver.wait(Next::Sleep(now() + 200_000));
    started.elapsed() >= Duration::from_millis(190)
}

#[test]
fn a_host_can_go_back_to_a_socket_that_it_has_kept() {
    let kept = [(); 2].map(|()| UdpSocket::bind(ANY_PORT).unwrap());
    let (client, mut drivers) = client().portable_sockets(true).adopt_hosted(kept[0].try_clone().unwrap()).unwrap();
    eventually(|| sleeps(&mut drivers[0]));
    // Each duplicate gets the lowest free number, so they come to repeat.
    for socket in kept.iter().cycle().skip(1).take(4) {
        client.rebind_to(socket.try_clone().unwrap()).unwrap();
        eventually(|| sleeps(&mut drivers[0]));
    }
}

#[test]
fn a_supplied_socket_that_its_host_makes_blocking_again_blocks_nothing() {
    for portable in [false, true] {
        let socket = UdpSocket::bind(ANY_PORT).unwrap();
        let builder = client().portable_sockets(portable);
        let (_client, mut drivers) = builder.adopt_hosted(socket.try_clone().unwrap()).unwrap();
        socket.set_nonblocking(false).unwrap();
        let game = thread::spawn(move || while drivers[0].step() == Next::Again {});
        eventually(|| game.is_finished());
    }
}

#[test]
fn a_download_arrives_on_a_supplied_socket_that_reports_timestamps() {
    let (server, socket) = (server().serve(ANY_PORT, echo).unwrap(), UdpSocket::bind(ANY_PORT).unwrap());
    let stamping = (libc::SOF_TIMESTAMPING_RX_SOFTWARE | libc::SOF_TIMESTAMPING_SOFTWARE) as libc::c_int;
    set_option(&socket, libc::SOL_SOCKET, libc::SO_TIMESTAMPNS, 1);
    set_option(&socket, libc::SOL_SOCKET, libc::SO_TIMESTAMPING, stamping);
    let client = client().adopt(socket).unwrap();
    Phone::connect(&client, server.local_addr()).expect_echo(1_000_000);
    assert_eq!(client.endpoint().metrics(0).get(Metric::DroppedUndecryptable), 0);
}

#[test]
fn a_supplied_socket_must_be_for_udp() {
    let socket = std::os::fd::OwnedFd::from(std::net::TcpListener::bind(ANY_PORT).unwrap());
    let error = client().adopt(socket.into()).unwrap_err();
    assert!(error.to_string().contains("not a UDP socket"), "{error}");
}

#[test]
fn a_supplied_socket_that_has_a_lasting_condition_still_works_and_lets_its_worker_sleep() {
    let spoils: [fn(&UdpSocket); 2] = [
        // As Mono does before it closes its own. It fails, and takes effect.
        |socket| _ = socket2::SockRef::from(socket).shutdown(std::net::Shutdown::Read),
        |socket| {
            set_option(socket, libc::IPPROTO_IP, libc::IP_RECVERR, 1);
            let closed = UdpSocket::bind(ANY_PORT).unwrap().local_addr().unwrap();
            socket.send_to(&[0], closed).unwrap();
        },
    ];
    for (spoil, portable) in spoils.into_iter().flat_map(|spoil| [(spoil, false), (spoil, true)]) {
        let (server, socket) = (server().serve(ANY_PORT, echo).unwrap(), UdpSocket::bind(ANY_PORT).unwrap());
        let builder = client().portable_sockets(portable);
        let (client, mut drivers) = builder.adopt_hosted(socket.try_clone().unwrap()).unwrap();
        spoil(&socket);
        eventually(|| sleeps(&mut drivers[0]));
        let worker = thread::spawn(move || drivers[0].run());
        Phone::connect(&client, server.local_addr()).expect_echo(100_000);
        drop(client);
        worker.join().unwrap();
    }
}

#[test]
fn a_supplied_socket_neither_stamps_nor_corks_its_sends() {
    let stamping = (libc::SOF_TIMESTAMPING_TX_SOFTWARE | libc::SOF_TIMESTAMPING_SOFTWARE) as libc::c_int;
    for (level, name, value) in
        [(libc::SOL_SOCKET, libc::SO_TIMESTAMPING, stamping), (libc::SOL_UDP, libc::UDP_CORK, 1)]
    {
        let (server, socket) = (server().serve(ANY_PORT, echo).unwrap(), UdpSocket::bind(ANY_PORT).unwrap());
        set_option(&socket, level, name, value);
        let client = client().adopt(socket.try_clone().unwrap()).unwrap();
        Phone::connect(&client, server.local_addr()).expect_echo(1000);
        let queued = socket2::SockRef::from(&socket).recv_with_flags(&mut [], libc::MSG_ERRQUEUE);
        assert_eq!(queued.unwrap_err().kind(), std::io::ErrorKind::WouldBlock);
    }
}

fn set_option(socket: &UdpSocket, level: libc::c_int, name: libc::c_int, value: libc::c_int) {
    // SAFETY: the kernel only reads the four bytes of `value`.
    assert_eq!(unsafe { libc::setsockopt(socket.as_raw_fd(), level, name, (&raw const value).cast(), 4) }, 0);
}
