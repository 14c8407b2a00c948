//! `moorline ferry`.

use crate::site::{Gateway, Site, assert_echoes, block_on};
use crate::supervision::status;
use moorline::{Client, ClientTls};
use rustix::process::Signal;
use std::net::{SocketAddr, UdpSocket};

const PROVED: &str = "ferried_datagrams_total{address=\"proved\"}";

fn start(gateways_flags: &str) -> (Site, Gateway, Gateway) {
    let site = Site::new();
    site.succeed("keys ferry ferry.key");
    let gateway = site.gateway(&format!("--ferry-key ferry.key {gateways_flags}"));
    let flags = "--listen 127.0.0.1:0 --metrics 127.0.0.1:0 --ferry-key ferry.key";
    let ferry = Gateway::start(site.command(&format!("ferry {flags} --to {}", gateway.address)));
    (site, gateway, ferry)
}

#[test]
fn a_phone_falls_back_to_tcp_and_keeps_its_connection_through_a_take_over() {
    let (site, mut old, mut ferry) = start("");
    let silent = UdpSocket::bind("127.0.0.1:0").unwrap();
    let tls = ClientTls::trusting_pem(&std::fs::read(site.path("cert.pem")).unwrap()).unwrap().alpn(["harbor/1"]);
    let client = Client::builder(tls.build().unwrap()).tcp_port(Some(ferry.address.port()));
    let client = client.bind(SocketAddr::from(([127, 0, 0, 9], 0))).unwrap();
    block_on(async {
        let connection = client.connect(silent.local_addr().unwrap(), "localhost").await.unwrap();
        assert_echoes(&connection).await;
        let new = Gateway::start(site.gateway_command(old.address, "--ferry-key ferry.key --take-over"));
        assert!(old.await_exit().success());
        assert_echoes(&connection).await;
        assert!(new.metric(PROVED) > 0);
        assert_eq!(ferry.metric("ferry_tunnels"), 1);
    });
    site.write("cert.pem", "damaged");
    ferry.signal(Signal::HUP);
    ferry.await_log("reload refused");
    std::fs::remove_file(site.path("cert.pem")).unwrap();
    site.make_pipe("cert.pem");
    ferry.signal(Signal::HUP);
    ferry.await_log("cert.pem is a pipe");
    ferry.signal(Signal::TERM);
    assert!(ferry.await_exit().success());
}

#[test]
fn a_ferry_is_not_ready_while_its_gateway_leaves_or_is_gone() {
    let (site, mut gateway, ferry) = start("--drain-per-s 1 --drain-timeout 1h");
    assert_eq!(status(&ferry, "/readyz"), 200);
    let client = site.client();
    block_on(async {
        // They keep the drain going for 30 s or more.
        let mut phones = Vec::new();
        for _ in 0..60 {
            phones.push(gateway.connect(&client).await);
            assert_echoes(phones.last().unwrap()).await;
        }
        gateway.signal(Signal::TERM);
        gateway.await_log("draining");
        assert_eq!((status(&gateway, "/readyz"), status(&ferry, "/readyz")), (503, 503));
        assert_eq!(status(&gateway, "/healthz"), 200);
        gateway.signal(Signal::KILL);
        gateway.await_exit();
    });
    assert_eq!((status(&ferry, "/readyz"), status(&ferry, "/healthz")), (503, 200));
    let mut gateway = Gateway::start(site.gateway_command(gateway.address, ""));
    assert_eq!(status(&ferry, "/readyz"), 200);
    gateway.signal(Signal::STOP);
    assert_eq!(status(&ferry, "/readyz"), 200);
    gateway.signal(Signal::KILL);
    gateway.await_exit();
    assert_eq!(status(&ferry, "/readyz"), 503);
}

#[test]
fn nor_is_it_before_its_gateway_has_first_answered() {
    let (_site, gateway, ferry) = start("");
    gateway.signal(Signal::STOP);
    assert_eq!(status(&ferry, "/readyz"), 503);
    gateway.signal(Signal::CONT);
    assert_eq!(status(&ferry, "/readyz"), 200);
}

#[test]
fn phones_on_tcp_are_a_population_of_their_own() {
    let (site, gateway, ferry) = start("");
    let streams = "streams = [{ kind = 'echo', hz = 5 }, { kind = 'room', hz = 2, room_size = [4, 4] }]";
    let churn = "handshakes_per_s = 5\nvanish_share = 0.5\nrebinds_per_s = 10";
    site.write("small.toml", format!("phones = 20\nduration_s = 2\n[[population]]\n{streams}\n[churn]\n{churn}"));
    let flags =
        format!("--connect {} --threads 2 --tcp-share 0.5 --tcp-port {}", gateway.address, ferry.address.port());
    let output = site.succeed(&format!("phones small.toml {flags}"));
    let result: serde_json::Value = serde_json::from_str(output.lines().last().unwrap()).unwrap();
    let on_tcp = &result["populations"][1];
    assert_eq!((on_tcp["name"].as_str(), on_tcp["phones"].as_u64()), (Some("on TCP"), Some(10)));
    assert!(on_tcp["delay_ms"]["all"]["count"].as_u64() > Some(0));
    assert!(ferry.metric("ferry_tunnels_opened_total") >= 10);
}

#[test]
fn a_ferrys_key_is_no_keyring_and_bad_flags_are_explained() {
    let site = Site::new();
    site.succeed("keys ferry ferry.key");
    for (words, cause) in [
        ("keys ferry ferry.key", "exists"),
        ("ferry --ferry-key keyring", "not a ferry's key"),
        ("gateway --ferry-key keyring", "not a ferry's key"),
        ("gateway --secret-file ferry.key", "ferry.key"),
        ("ferry --to 0.0.0.0:4433", "must name a host"),
        ("ferry --to [::1]:4433 --ferry-key ferry.key", "by IPv4"),
        ("ferry --max-tunnels 0", "at least 1"),
        ("ferry --cert none.pem", "none.pem"),
    ] {
        let error = site.fail(words);
        assert!(error.contains(cause), "{words}: {error}");
    }
}

#[test]
fn a_ferry_on_every_address_serves_ipv4_whatever_the_systems_default() {
    const SCRIPT: &str = "ip link set lo up; echo 1 >/proc/sys/net/ipv6/bindv6only
        $0 gateway --state-dir state --workers 1 & $0 ferry --listen [::]:443 &
        for try in $(seq 30); do
            printf Ehello | $0 connect 127.0.0.1:4433 --ca cert.pem --tcp-port 443 --no-udp && exit; sleep 0.5
        done; exit 1";
    let (site, mut shell) = (Site::new(), std::process::Command::new("sh"));
    shell.args(["-efc", SCRIPT, env!("CARGO_BIN_EXE_moorline")]).current_dir(site.path(""));
    let Some(mut command) = crate::site::unshared("--net --pid", &shell) else { return };
    let output = patience::output_of(command.stdout(std::process::Stdio::piped()).spawn().unwrap(), "the dial");
    assert_eq!(output.stdout, b"hello", "{}", String::from_utf8_lossy(&output.stderr));
}
