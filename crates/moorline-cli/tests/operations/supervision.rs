//! What systemd, Kubernetes and a balancer are told.

use crate::site::{Gateway, PATIENCE, Site, assert_echoes, block_on};
use rustix::process::Signal;
use std::os::unix::net::UnixDatagram;
use std::time::Duration;

pub fn status(gateway: &Gateway, path: &str) -> u16 {
    let agent: ureq::Agent = ureq::Agent::config_builder().proxy(None).http_status_as_error(false).build().into();
    agent.get(format!("http://{}{path}", gateway.metrics)).call().unwrap().status().into()
}

#[test]
fn a_gateway_is_ready_until_it_drains_and_live_throughout() {
    let site = Site::new();
    let systemd = UnixDatagram::bind(site.path("notify")).unwrap();
    systemd.set_read_timeout(Some(PATIENCE)).unwrap();
    let notification = || {
        let mut text = [0; 100];
        let length = systemd.recv(&mut text).unwrap();
        String::from_utf8_lossy(&text[..length]).into_owned()
    };
    let mut command = site.gateway_command("127.0.0.1:0".parse().unwrap(), "--drain-per-s 1 --drain-timeout 1h");
    command.env("NOTIFY_SOCKET", site.path("notify"));
    let (gateway, client) = (Gateway::start(command), site.client());
    assert_eq!(notification(), "READY=1\n");
    assert_eq!((status(&gateway, "/healthz"), status(&gateway, "/readyz")), (200, 200));
    block_on(async {
        // They keep the drain going for 30 s or more.
        let mut phones = Vec::new();
        for _ in 0..60 {
            phones.push(gateway.connect(&client).await);
            assert_echoes(phones.last().unwrap()).await;
        }
        gateway.signal(Signal::TERM);
        assert_eq!(notification(), "STOPPING=1\n");
        assert_eq!((status(&gateway, "/healthz"), status(&gateway, "/readyz")), (200, 503));
    });
}

#[test]
fn times_are_histograms_and_refusals_have_causes() {
    let site = Site::new();
    let (gateway, client) = (site.gateway("--max-connections 1"), site.client());
    block_on(async {
        let connection = gateway.connect(&client).await;
        assert_echoes(&connection).await;
        client.connect(gateway.address, "localhost").await.unwrap_err();
        while gateway.metric("round_trip_seconds_count") == 0 {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    });
    let bucket = |name, bound| gateway.metric(&format!("{name}_seconds_bucket{{le=\"{bound}\"}}"));
    assert_eq!(["8.192", "+Inf"].map(|bound| bucket("handshake", bound)), [1, 1]);
    assert!(bucket("round_trip", "8.192") > 0 && bucket("queue_delay", "8.192") > 0);
    assert!(gateway.metric("refusals_total{cause=\"connections\"}") > 0);
    assert_eq!(gateway.metric("refusals_total{cause=\"time\"}"), 0);
}
