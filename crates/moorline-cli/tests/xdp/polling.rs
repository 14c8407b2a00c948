//! A cluster's workers poll their device, and do not wait for its interrupt.

use crate::network::Network;
use crate::receiving::OPTIONS;
use crate::site::PATIENCE;
use moorline_core::driver::SocketId;
use moorline_io::Io;
use std::net::UdpSocket;
use std::time::Instant;

const DEFER_FOR_AN_HOUR: &str = "mount -t sysfs sysfs /sys; cd /sys/class/net/gw0; \
    echo 3600000000000 >gro_flush_timeout; echo 100 >napi_defer_hard_irqs";

fn has_datagram(io: &mut dyn Io) -> bool {
    let mut count = 0;
    io.receive(SocketId::ESTABLISHED, &mut |batch| count += batch.len()).unwrap();
    count > 0
}

#[test]
fn a_cluster_reads_what_waits_in_the_device_for_a_deferred_interrupt() {
    let network = Network::new(1);
    // Only then does a veth pair have a queue to poll.
    network.gateway.run("ethtool -K gw0 gro on");
    network.router.run("ethtool -K rt0 tso off");
    let bind = |address: &str| moorline_io::bind(address.parse().unwrap(), OPTIONS).unwrap();
    let (mut lone, mut clustered) = network.gateway.enter(|| {
        let lone = moorline_io::open_server(bind("10.0.0.1:1"), 1, OPTIONS).unwrap().0.remove(0);
        (lone, moorline_io::open_cluster_server(bind("10.0.0.1:2"), false, 1, OPTIONS).unwrap().0.remove(0))
    });
    let peer = network.router.enter(|| UdpSocket::bind("10.0.0.2:0").unwrap());
    let send = |port: u16| peer.send_to(&[0x40; 40], ("10.0.0.1", port)).unwrap();
    let deadline = Instant::now() + PATIENCE;
    let await_datagram = |io: &mut dyn Io| {
        while !has_datagram(io) {
            assert!(Instant::now() < deadline, "the datagram has not come");
            std::thread::yield_now();
        }
    };
    // The first tells the socket its queue, and the second masks the interrupt.
    send(2);
    await_datagram(&mut *clustered);
    network.gateway.run(&format!("unshare --mount sh -ec '{DEFER_FOR_AN_HOUR}'"));
    send(2);
    await_datagram(&mut *clustered);

    send(1);
    assert!(!has_datagram(&mut *lone), "the device has not held it");
    send(2);
    await_datagram(&mut *clustered);
}
