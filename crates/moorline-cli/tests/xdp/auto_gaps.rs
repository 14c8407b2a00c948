//! Known issues of the default datapath.

use crate::network::Network;
use crate::receiving::start;
use crate::site::{Site, assert_echoes, block_on, open};
use crate::{IPV4, Lab, SENT};
use std::sync::Mutex;
use std::time::Duration;
use tokio::time::{Instant, sleep};

/// The gateway looks again each second.
const REVIEWS: Duration = Duration::from_secs(5);

/// The router takes only the hop limit that the gateway's stack has been given, but only for what is beyond it.
#[test]
#[should_panic = "the gateway stays mute"]
fn frames_that_reach_nobody_are_noticed_beside_a_neighbour_that_answers() {
    let network = Network::new(1);
    network.gateway.run("sysctl -qw net.ipv4.ip_default_ttl=99");
    network.router.run("nft 'add table t; add chain t c { type filter hook input priority 0; }'");
    network.router.run("nft add rule t c ip daddr 100.64.0.1 udp sport 4433 ip ttl != 99 drop");
    let site = Site::new();
    let lab = Lab { gateway: Mutex::new(start(&site, &network, "--workers 1")), site, network };
    let [near, far] = ["10.0.0.2:0", IPV4[0]].map(|address| lab.client(address, |builder| builder));
    block_on(async {
        let far = far.connect(IPV4[1].parse().unwrap(), "localhost").await.unwrap();
        let near = near.connect(IPV4[1].parse().unwrap(), "localhost").await.unwrap();
        let (mut send, mut recv) = open(&far, &[b"E"]).await;
        let mut step = async || {
            _ = (send.try_send(b"x"), far.send_datagram("x".into()));
            assert_echoes(&near).await;
            sleep(Duration::from_millis(10)).await;
        };
        while lab.metric(SENT) < 10 {
            step().await;
        }
        let until = Instant::now() + 2 * REVIEWS;
        while Instant::now() < until {
            step().await;
        }
        send.finish().unwrap();
        let echo = tokio::time::timeout(REVIEWS, recv.recv_to_end(1 << 20)).await;
        assert!(matches!(echo, Ok(Ok(_))), "the gateway stays mute");
    });
}
