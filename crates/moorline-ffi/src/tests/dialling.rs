//! Hosts, networks and failed dials. `check` plays TCP and the system's resolver.

use super::*;
use crate::networks::*;

#[test]
fn a_failover_tells_of_each_failed_dial_by_the_clients_settings_and_follows_a_new_list() {
    let (scene, dead) = (Scene::new(), std::net::UdpSocket::bind("127.0.0.1:0").unwrap());
    let quick = Config { failover_backoff_min_ms: 1, failover_backoff_max_ms: 1, ..scene.config() };
    let (client, mut failover) = (new_client(&Config { failover_dial_timeout_ms: 20, ..quick }), 0);
    let [dead_list, live_list] =
        [dead.local_addr().unwrap(), scene.listener.local_addr()].map(|it| CString::new(it.to_string()).unwrap());
    assert_eq!(unsafe { moorline_connect_any(client, dead_list.as_ptr(), null(), &mut failover) }, Status::Ok);
    // With the defaults, so many take over two minutes.
    let began = Instant::now();
    for _ in 0..15 {
        let failed = wait_for(client, EventKind::DialFailed);
        assert_eq!((failed.status, failed.value), (Status::TimedOut, failover));
        assert!(last_error().starts_with(dead_list.to_str().unwrap()) && began.elapsed().as_secs() < 60);
    }
    let set = |list: &CStr| unsafe { moorline_failover_set_addresses(failover, list.as_ptr(), c"localhost".as_ptr()) };
    assert_eq!([c"", c"no-port", c":1", c"::1", c"a:65536"].map(set), [Status::BadArgument; 5]);
    assert_eq!(set(&live_list), Status::Ok);
    assert_eq!(wait_for(client, EventKind::Connected).value, failover);
}

#[test]
fn the_dial_that_ends_a_failover_is_told_first() {
    let scene = Scene::new();
    let (client, list) = (new_client(&scene.config()), CString::new(scene.listener.local_addr().to_string()).unwrap());
    assert_eq!(unsafe { moorline_connect_any(client, list.as_ptr(), null(), &mut 0) }, Status::Ok);
    assert_eq!(wait_for(client, EventKind::DialFailed).status, Status::Tls);
    assert_eq!(wait_for(client, EventKind::FailoverEnded).status, Status::Tls);
}

#[test]
fn settings_that_are_out_of_range_are_named() {
    let scene = Scene::new();
    for (config, name) in [
        (Config { tcp_port: 65_536, ..scene.config() }, "tcp_port"),
        (Config { tcp_only: 1, ..scene.config() }, "tcp_port"),
        (Config { failover_backoff_min_ms: 9000, ..scene.config() }, "backoff_min"),
        (Config { silence_threshold_ms: u32::MAX, ..scene.config() }, "silence_threshold"),
    ] {
        assert_eq!(unsafe { moorline_client_new(&config, &mut 0) }, Status::BadArgument, "{name}");
        assert!(last_error().contains(name), "{}", last_error());
    }
}

#[cfg(target_os = "linux")]
#[test]
fn a_connection_moves_to_a_listed_network_and_its_event_and_stats_say_which() {
    const LOOPBACK: Network = Network { id: 1, is_metered: 1 };
    let scene = Scene::new();
    let client = new_client(&scene.config());
    let (connection, _peer) = scene.connect(client);
    let set = |networks: &[Network]| unsafe { moorline_client_set_networks(client, networks.as_ptr(), networks.len()) };
    assert_eq!(
        [set(&[LOOPBACK; 2]), set(&[Network { id: 1 << 30, ..LOOPBACK }])],
        [Status::BadArgument, Status::System]
    );
    assert_eq!(unsafe { moorline_client_set_networks(client, &LOOPBACK, usize::MAX / 4) }, Status::BadArgument);
    assert_eq!(moorline_connection_set_watch(connection, 65, false), Status::Ok);
    assert_eq!((stats(connection).network, set(&[LOOPBACK])), (0, Status::Ok));
    assert_eq!(moorline_connection_allow_metered(connection, true), Status::Ok);
    let moved = wait_for(client, EventKind::PathChanged);
    assert_eq!((moved.network, moved.is_tcp, stats(connection).network), (1, 0, 1));

    let rebind = |address: &std::ffi::CStr| unsafe { moorline_client_rebind(client, address.as_ptr()) };
    assert_ne!(rebind(c"127.0.0.1:0"), Status::Ok);
    assert!(last_error().contains("wildcard"), "{}", last_error());
    assert_eq!([rebind(c"0.0.0.0:0"), set(&[]), rebind(c"127.0.0.1:0")], [Status::Ok; 3]);
}

#[cfg(target_os = "linux")]
#[test]
fn what_is_set_during_the_dial_applies_to_the_connection() {
    let scene = Scene::new();
    let client = new_client(&scene.config());
    let connection = scene.dial(client, c"localhost");
    assert_eq!(moorline_connection_set_watch(connection, 65, false), Status::Ok);
    assert_eq!(moorline_connection_allow_metered(connection, true), Status::Ok);
    let keep_alives = [1000, u32::MAX].map(|ms| moorline_connection_set_keep_alive(connection, ms));
    assert_eq!(keep_alives, [Status::Ok, Status::BadArgument]);
    wait_for(client, EventKind::Connected);
    assert_eq!(unsafe { moorline_client_set_networks(client, &Network { id: 1, is_metered: 1 }, 1) }, Status::Ok);
    assert_eq!(wait_for(client, EventKind::PathChanged).network, 1);

    let failed = scene.dial(client, c"another.test");
    wait_for(client, EventKind::Closed);
    assert_eq!(moorline_connection_allow_metered(failed, true), Status::NotOpen);
}
