//! ECN through a relay that reads and writes the marks with another stack's socket code.

#![cfg(target_os = "linux")]

use crate::support::*;
use crate::ways::*;
use moorline::{Client, EndpointConfig, Server, Stats};
use quinn::udp::{EcnCodepoint, RecvMeta, Transmit, UdpSocketState};
use std::io::IoSliceMut;
use std::net::SocketAddr;
use tokio::io::Interest;
use tokio::net::UdpSocket;

/// What a router does to the mark of a datagram that has one.
type Remark = fn(EcnCodepoint) -> Option<EcnCodepoint>;

async fn relay(socket: UdpSocket, client: SocketAddr, server: SocketAddr, remark: Remark) {
    let state = UdpSocketState::new((&socket).into()).unwrap();
    let (mut buffer, mut meta) = (vec![0; 1 << 16], [RecvMeta::default()]);
    loop {
        let receive = || state.recv((&socket).into(), &mut [IoSliceMut::new(&mut buffer)], &mut meta);
        socket.async_io(Interest::READABLE, receive).await.unwrap();
        let [RecvMeta { addr, len, stride, ecn, .. }] = meta;
        let (destination, ecn) = if addr == server { (client, ecn) } else { (server, ecn.and_then(remark)) };
        for contents in buffer[..len].chunks(stride) {
            let transmit = Transmit { destination, ecn, contents, segment_size: None, src_ip: None };
            _ = state.try_send((&socket).into(), &transmit);
        }
    }
}

/// The client's figures after an echo of 200 KB.
async fn after_an_echo(way: WayIn, ecn: bool, remark: Remark) -> Stats {
    let (identity, mut config) = (Identity::named("localhost"), EndpointConfig::default());
    config.transport.ecn = ecn;
    let builder = Server::builder(identity.server().build().unwrap()).config(config.clone());
    let server = EchoServer::start(way, builder, ANY_PORT, admit_all);
    let client = Client::builder(identity.client().build().unwrap()).config(config).auto_rebind(false);
    let (client, socket) = (client.bind(ANY_PORT).unwrap(), UdpSocket::bind(ANY_PORT).await.unwrap());
    let front = socket.local_addr().unwrap();
    let relay = tokio::spawn(relay(socket, client.local_addr(), server.address(), remark));
    let mut phone = Phone::connect(way, &client, front).await;
    phone.check_echo(200_000).await;
    relay.abort();
    phone.stats().await
}

#[tokio::test]
async fn congestion_marks_are_reported_and_shrink_the_window() {
    for way in BOTH {
        let clear = after_an_echo(way, true, Some).await;
        assert!(clear.ecn_validated && clear.packets_marked_congested == 0, "{way:?}: {clear:?}");
        let congested = after_an_echo(way, true, |_| Some(EcnCodepoint::Ce)).await;
        assert!(congested.ecn_validated && congested.packets_marked_congested > 100, "{way:?}: {congested:?}");
        assert!(congested.congestion_window < 12_000, "{way:?}: {congested:?}");
    }
}

#[tokio::test]
async fn a_path_that_wipes_or_changes_the_marks_is_used_without_them() {
    for way in BOTH {
        for remark in [|_| None, |_| Some(EcnCodepoint::Ect1)] {
            let stats = after_an_echo(way, true, remark).await;
            assert!(!stats.ecn_validated, "{way:?}: {stats:?}");
        }
    }
}

#[tokio::test]
async fn nothing_is_marked_unless_it_is_asked_for() {
    let stats = after_an_echo(WayIn::Handlers, false, |mark| panic!("a datagram was marked {mark:?}")).await;
    assert!(!stats.ecn_validated);
}
