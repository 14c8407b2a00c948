//! What systemd, Kubernetes and a balancer are told.

use crate::site::{Gateway, PATIENCE, Site, assert_echoes, block_on};
use rustix::process::Signal;
use std::os::unix::net::UnixDatagram;

fn status(gateway: &Gateway, path: &str) -> u16 {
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
