//! Harbor's rooms under `moorline gateway --cluster`.

use crate::cluster_site::{Cluster, assert_heard, await_ready, pause, until};
use crate::protocol::{join, read_error};
use crate::site::{Gateway, PATIENCE, assert_echoes, block_on};
use moorline::ReadError;
use rustix::process::Signal;
use std::os::unix::net::UnixDatagram;
use tokio::io::AsyncReadExt;

#[test]
fn a_room_spans_gateways_outlasts_its_leader_and_gives_code_3_without_a_cluster() {
    let (cluster, gateways) = Cluster::founded::<3>();
    let (mut gateways, client) = (Vec::from(gateways), cluster.site.client());
    block_on(async {
        let mut phones = Vec::new();
        for gateway in &gateways {
            let connection = gateway.connect(&client).await;
            phones.push((join(&connection, 7).await, connection));
        }
        let [(one, _), (other, _), (third, _)] = &mut phones[..] else { unreachable!() };
        assert_heard(&mut one.0, &mut other.1).await;
        third.1.read_u32().await.unwrap();
        let leader = || gateways.iter().position(|gateway| gateway.metric("cluster_messages_ordered_total") == 1);
        until("a gateway counts the message", || leader().is_some());
        let leader = leader().unwrap();
        let _doomed = phones.remove(leader);
        let [(one, first), (other, second)] = &mut phones[..] else { unreachable!() };
        assert_heard(&mut one.0, &mut other.1).await;

        drop(gateways.remove(leader));
        assert_heard(&mut other.0, &mut one.1).await;
        let mut newcomer = join(second, 7).await;
        assert_heard(&mut newcomer.0, &mut one.1).await;
        newcomer.0.finish().unwrap();
        assert_eq!(newcomer.1.recv().await, Ok(None));

        drop(gateways.pop());
        assert_eq!(read_error(&mut one.1).await, ReadError::Reset(3));
        assert_echoes(first).await;
    });
}

/// Returns a gateway that has been told to stop with a message that it has acknowledged, and its paused siblings.
fn stop_with_a_message(flags: &str) -> (Cluster, Gateway, [Gateway; 2]) {
    let (cluster, [leaver, others @ ..]) = Cluster::founded_with::<3>(flags);
    block_on(async {
        let client = cluster.site.client();
        let connection = leaver.connect(&client).await;
        let (mut speaker, _room) = join(&connection, 7).await;
        others.iter().for_each(pause);
        speaker.send_all(b"\0\x02hi").await.unwrap();
        connection.close(0, "").await.unwrap();
    });
    leaver.signal(Signal::TERM);
    leaver.await_log("an exit would lose messages");
    (cluster, leaver, others)
}

#[test]
fn a_gateway_that_is_stopped_with_unconfirmed_messages_fails_and_says_so() {
    let (_cluster, mut leaver, _others) = stop_with_a_message("--drain-timeout 100ms");
    leaver.signal(Signal::TERM);
    leaver.await_log("stopped with messages");
    assert_eq!(leaver.await_exit().code(), Some(1));
}

#[test]
fn a_shutdown_warns_of_unconfirmed_messages_and_not_of_the_bytes_on_its_links() {
    let (_cluster, mut leaver, _others) = stop_with_a_message("--drain-timeout 100ms");
    leaver.signal(Signal::TERM);
    leaver.await_exit();
    let log = leaver.rest_of_log();
    assert!(log.contains("messages that a room's log has not confirmed") && !log.contains("with bytes"), "{log}");
}

#[test]
fn a_stopping_gateway_outlasts_its_overtime_for_an_acknowledged_message() {
    let (_cluster, mut leaver, others) = stop_with_a_message("--drain-timeout 100ms --overtime 100ms");
    // It says so every 5 s.
    leaver.await_log("an exit would lose messages");
    others.iter().for_each(|other| other.signal(Signal::CONT));
    assert_eq!(leaver.await_exit().code(), Some(0));
}

#[test]
fn so_it_does_for_logs_that_a_silent_sibling_may_need_and_asks_systemd_to_wait() {
    let (cluster, [leaver, _stayer, silent]) = Cluster::founded::<3>();
    let systemd = UnixDatagram::bind(cluster.site.path("notify")).unwrap();
    systemd.set_read_timeout(Some(PATIENCE)).unwrap();
    drop(leaver);
    let mut command = cluster.command(0, "--id 0 --drain-timeout 100ms --overtime 100ms");
    command.env("NOTIFY_SOCKET", cluster.site.path("notify"));
    let mut leaver = Gateway::start(command);
    await_ready(&leaver);
    pause(&silent);
    cluster.await_status(0, |it| it["shards_by_copies_up"][2] == 64);
    leaver.signal(Signal::TERM);
    // The third comes 5 s after the overtime.
    let notifications = std::iter::repeat_with(|| {
        let mut text = [0; 100];
        systemd.recv(&mut text).expect("it has stopped asking");
        text
    });
    notifications.filter(|it| it.starts_with(b"EXTEND_TIMEOUT_USEC=")).nth(2);
    silent.signal(Signal::CONT);
    assert_eq!(leaver.await_exit().code(), Some(0));
}

#[test]
fn a_gateway_that_has_lost_its_majority_exits_on_the_operators_word() {
    let (cluster, mut kept, lost) = stop_with_a_message("--drain-timeout 1s");
    drop(lost);
    assert!(kept.metric("cluster_unconfirmed_bytes") > 0);
    let recover = cluster.named_order("recover --lost 1,2", 0);
    until("it is recovered", || cluster.site.run(&recover, b"").status.success());
    assert_eq!(kept.await_exit().code(), Some(0));
}

#[test]
fn a_second_signal_that_drops_unread_messages_says_so() {
    // A drain would read the messages at once. With a shared address it begins only after 3 s.
    let (cluster, [mut gateway]) = Cluster::founded_with("--receive-rate 200 --shared-address 127.0.0.1");
    let client = cluster.site.client();
    block_on(async {
        let connections = [gateway.connect(&client).await, gateway.connect(&client).await];
        let [(mut speaker, _room), (_seat, mut listener)] =
            [join(&connections[0], 7).await, join(&connections[1], 7).await];
        speaker.send_all(&b"\0\x02hi".repeat(2500)).await.unwrap();
        listener.read_u32().await.unwrap();
        gateway.signal(Signal::TERM);
        gateway.await_log("evacuating");
        gateway.signal(Signal::HUP);
        gateway.await_log("reloaded");
        gateway.signal(Signal::TERM);
        gateway.await_log("stopped with messages");
        assert_eq!(gateway.await_exit().code(), Some(1));
    });
}
