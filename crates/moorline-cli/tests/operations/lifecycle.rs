//! Starting, reloading, draining and restarting a gateway.

use crate::site::{Gateway, Site, assert_echoes, block_on, open};
use moorline::{Code, ConnectionError, ReadError, RecvToEndError, SendError};
use rustix::process::Signal;
use std::fs;
use std::net::{TcpListener, UdpSocket};
use tokio::io::AsyncReadExt;

#[test]
fn a_gateway_that_cannot_start_says_why_in_one_line() {
    let site = Site::new();
    site.succeed("cert --cert other.pem --key other.key");
    site.write("short", "abcd\n");
    site.write("list", "1 nowhere\n");
    let (udp, tcp) = (UdpSocket::bind("127.0.0.1:0").unwrap(), TcpListener::bind("127.0.0.1:0").unwrap());
    let (udp_address, tcp_address) = (udp.local_addr().unwrap(), tcp.local_addr().unwrap());
    for (flags, cause) in [
        ("--cert missing.pem", "cannot read the certificate missing.pem"),
        ("--cert short", "cannot use short with key.pem"),
        ("--key other.key", "match"),
        ("--secret-file short", "short: a secret is 64 hex digits, but this one has 4"),
        ("--secret-file keyring --id 1 --gateways list", "list: line 1: \"nowhere\""),
        ("--max-connections 0", "connections_max"),
        ("--preferred-address 0.0.0.0:1", "not an address that a phone can dial"),
        (&format!("--metrics {tcp_address}"), "cannot serve metrics"),
        (&format!("--listen {udp_address}"), "in use"),
    ] {
        let listen = if flags.contains("--listen") { "" } else { "--listen 127.0.0.1:0" };
        let error = site.fail(&format!("gateway --state-dir state --workers 1 {listen} {flags}"));
        assert!(error.contains(cause) && error.lines().count() == 1, "{flags}: {error}");
    }
}

#[test]
fn a_second_gateway_cannot_share_the_first_ones_port() {
    let site = Site::new();
    let first = site.gateway("");
    let error = site.fail(&format!("gateway --listen {} --secret-file keyring --state-dir state", first.address));
    assert!(error.contains(&first.address.port().to_string()), "{error}");
}

#[test]
fn a_connection_lives_through_a_whole_roll_of_the_secret() {
    let site = Site::new();
    let (gateway, client) = (site.gateway(""), site.client());
    block_on(async {
        let connection = gateway.connect(&client).await;
        for stage in ["config_id=\"1\",stage=\"accepted\"", "config_id=\"1\",stage=\"minting\"", "stage=\"retired\""] {
            site.succeed("keys roll keyring");
            gateway.signal(Signal::HUP);
            gateway.await_log("reloaded");
            assert!(gateway.page().contains(stage));
            assert_echoes(&connection).await;
            assert_echoes(&gateway.connect(&client).await).await;
        }
    });
}

#[test]
fn a_reload_waits_for_no_pipe_and_takes_no_missing_file_for_one() {
    let site = Site::new();
    let mut gateway = site.gateway("");
    fs::remove_file(site.path("key.pem")).unwrap();
    gateway.signal(Signal::HUP);
    assert!(gateway.await_log("reload refused").contains("key.pem"));
    site.make_pipe("key.pem");
    gateway.signal(Signal::HUP);
    assert!(gateway.await_log("reload refused").contains("key.pem is a pipe"));
    gateway.signal(Signal::TERM);
    assert!(gateway.await_exit().success());
}

#[test]
fn a_reload_with_one_bad_file_changes_nothing() {
    let site = Site::new();
    site.write("list", "1 127.0.0.1:1\n");
    let (gateway, old_client) = (site.gateway("--id 1 --gateways list"), site.client());
    let first_keyring = fs::read(site.path("keyring")).unwrap();
    for name in ["cert.pem", "key.pem", "keyring"] {
        fs::remove_file(site.path(name)).unwrap();
    }
    site.succeed("cert");
    site.succeed("keys create keyring");
    block_on(async {
        gateway.signal(Signal::HUP);
        assert!(gateway.await_log("reload refused").contains("the keyring cannot follow the one in use"));
        site.write("keyring", first_keyring);
        site.succeed("keys roll keyring");
        site.write("list", "1 127.0.0.1:1\n2\n");
        gateway.signal(Signal::HUP);
        assert!(gateway.await_log("reload refused").contains("list: line 2"));
        assert_eq!(gateway.metric("reloads_refused_total"), 2);
        assert!(!gateway.page().contains("config_id=\"1\""));
        assert!(site.client().connect(gateway.address, "localhost").await.is_err());
        let connection = gateway.connect(&old_client).await;

        site.write("list", "1 127.0.0.1:1\n");
        gateway.signal(Signal::HUP);
        gateway.await_log("reloaded");
        assert_echoes(&gateway.connect(&site.client()).await).await;
        assert_echoes(&connection).await;
    });
}

#[test]
fn sigterm_closes_every_connection_explicitly_and_exits() {
    let site = Site::new();
    let (mut gateway, client) = (site.gateway(""), site.client());
    block_on(async {
        let mut phones = Vec::new();
        for _ in 0..10 {
            let connection = gateway.connect(&client).await;
            let mut ticks = open(&connection, &[b"T", &5u32.to_be_bytes(), &16u16.to_be_bytes()]).await;
            ticks.1.recv().await.unwrap();
            phones.push((connection, ticks));
        }
        gateway.signal(Signal::TERM);
        for (connection, _ticks) in &phones {
            assert!(matches!(connection.closed().await, ConnectionError::PeerClosed { code: 0, .. }));
        }
    });
    assert!(gateway.await_exit().success());
}

#[test]
fn ticks_that_are_larger_than_a_packet_do_not_hold_a_drain() {
    let site = Site::new();
    let (mut gateway, client) = (site.gateway("--drain-timeout 1h"), site.client());
    block_on(async {
        let connection = gateway.connect(&client).await;
        let mut ticks = open(&connection, &[b"T", &100u32.to_be_bytes(), &2500u16.to_be_bytes()]).await;
        ticks.1.recv().await.unwrap();
        gateway.signal(Signal::TERM);
        // That is 40 s of them.
        let error = ticks.1.recv_to_end(1_000_000).await.unwrap_err();
        assert!(
            matches!(error, RecvToEndError::Read(ReadError::Connection(ConnectionError::PeerClosed { code: 0, .. }))),
            "{error:?}"
        );
    });
    assert!(gateway.await_exit().success());
}

#[test]
fn a_drain_waits_for_an_echo_that_pauses_and_not_for_the_fin_of_a_download_that_has_arrived() {
    let site = Site::new();
    let (mut gateway, client) = (site.gateway("--drain-timeout 1h"), site.client());
    block_on(async {
        let connection = gateway.connect(&client).await;
        let mut download = open(&connection, &[b"D", &1000u64.to_be_bytes()]).await;
        assert_eq!(download.1.recv_to_end(1000).await.unwrap().len(), 1000);
        let (mut send, mut recv) = open(&connection, &[b"E", b"a"]).await;
        recv.recv().await.unwrap();
        gateway.signal(Signal::TERM);
        connection.draining().await.unwrap();
        tokio::time::sleep(std::time::Duration::from_millis(1500)).await;
        send.send_last(&b"b"[..]).await.unwrap();
        assert_eq!(recv.recv_to_end(1).await.unwrap(), b"b"[..]);
        assert!(matches!(connection.closed().await, ConnectionError::PeerClosed { code: 0, .. }));
    });
    assert!(gateway.await_exit().success());
}

#[test]
fn a_phone_that_has_been_taken_over_is_told_of_the_successors_drain() {
    let site = Site::new();
    let (mut old, client) = (site.gateway(""), site.client());
    block_on(async {
        let connection = old.connect(&client).await;
        let mut ticks = open(&connection, &[b"T", &100u32.to_be_bytes(), &16u16.to_be_bytes()]).await;
        let (mut send, mut recv) = open(&connection, &[b"E", b"a"]).await;
        ticks.1.recv().await.and(recv.recv().await).unwrap();
        let flags = "--drain-timeout 1h --shuffle-per-s 50";
        let mut new = Gateway::start(crate::take_over::successor(&site, old.address, flags));
        assert!(old.await_exit().success());
        new.signal(Signal::TERM);
        connection.draining().await.unwrap();
        send.send_last(&b"b"[..]).await.unwrap();
        assert_eq!(recv.recv_to_end(1).await.unwrap(), b"b"[..]);
        assert!(matches!(connection.closed().await, ConnectionError::PeerClosed { code: 0, .. }));
        assert!(new.await_exit().success());
    });
}

#[test]
fn our_phones_finish_their_streams_when_they_are_told_of_a_drain() {
    let site = Site::new();
    let streams = r#"{ kind = "echo", hz = 10, bytes = [24, 500] }, { kind = "echo", hz = 0, bytes = [24, 500] }"#;
    site.write("workload.toml", format!("phones = 8\nduration_s = 600\n[[population]]\nstreams = [{streams}]"));
    let mut gateway = site.gateway("--drain-timeout 1h");
    // It is killed when it is dropped.
    let _phones = Gateway::spawn(site.command(&format!("phones workload.toml --connect {}", gateway.address)));
    block_on(async {
        while gateway.metric("connections") < 8 {
            tokio::time::sleep(std::time::Duration::from_millis(50)).await;
        }
    });
    gateway.signal(Signal::TERM);
    assert!(gateway.await_exit().success());
}

#[test]
fn a_second_sigterm_ends_a_drain_at_once_and_still_tells_every_phone() {
    let site = Site::new();
    let (mut gateway, client) = (site.gateway("--drain-per-s 1 --drain-timeout 1h"), site.client());
    block_on(async {
        // The drain alone would take 50 s or more.
        let mut phones = Vec::new();
        for _ in 0..100 {
            phones.push(gateway.connect(&client).await);
            assert_echoes(phones.last().unwrap()).await;
        }
        gateway.signal(Signal::TERM);
        gateway.await_log("draining");
        gateway.signal(Signal::TERM);
        assert!(gateway.await_exit().success());
        let mut shut_down = 0;
        for phone in &phones {
            match phone.closed().await {
                ConnectionError::PeerFailed(error) if error.code == Code::NO_ERROR => shut_down += 1,
                other => assert!(matches!(other, ConnectionError::PeerClosed { code: 0, .. }), "{other}"),
            }
        }
        assert!(shut_down > 0);
    });
}

#[test]
fn a_drain_ends_a_busy_echo_with_its_connection_and_not_with_a_reset() {
    let site = Site::new();
    let (gateway, client) = (site.gateway("--drain-timeout 2s"), site.client());
    block_on(async {
        let connection = gateway.connect(&client).await;
        let (mut send, mut recv) = open(&connection, &[b"E"]).await;
        let writing = async {
            loop {
                if let Err(error) = send.send_all(&[7; 10_000]).await {
                    return error;
                }
            }
        };
        let reading = async {
            recv.read_exact(&mut vec![0; 1 << 20]).await.unwrap();
            gateway.signal(Signal::TERM);
            recv.recv_to_end(usize::MAX).await.unwrap_err()
        };
        let errors = tokio::join!(writing, reading);
        let is_explicit = matches!(errors, (SendError::Connection(_), RecvToEndError::Read(ReadError::Connection(_))));
        assert!(is_explicit, "{errors:?}");
    });
}

#[test]
fn a_restarted_gateway_resets_its_old_connections_with_or_without_hints() {
    for flags in ["", "--no-restart-hints"] {
        let site = Site::new();
        let (gateway, client) = (site.gateway(flags), site.client());
        block_on(async {
            let connection = gateway.connect(&client).await;
            assert_echoes(&connection).await;
            let address = gateway.address;
            drop(gateway);
            let _restarted = Gateway::start(site.gateway_command(address, flags));
            let stream = connection.open_bi().await;
            let _poked = stream.map(|(mut send, recv)| (send.try_send(b"Eanyone there?"), send, recv));
            assert_eq!(connection.closed().await, ConnectionError::Reset, "{flags}");
        });
    }
}

#[test]
fn a_log_that_nobody_reads_holds_up_no_phone() {
    let site = Site::new();
    let gateway = site.gateway("--log debug");
    let client = site.client();
    // Each visit logs over 100 bytes, and a pipe holds 64 KiB.
    block_on(async {
        for _ in 0..1500 {
            assert_echoes(&gateway.connect(&client).await).await;
        }
    });
}
