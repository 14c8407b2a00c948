//! Harbor's rooms under `moorline gateway --cluster`.

use crate::cluster::{await_members, list, start};
use crate::protocol::{join, read_error};
use crate::site::{PATIENCE, Site, assert_echoes, block_on};
use moorline::{ReadError, RecvStream, SendStream};
use rustix::process::Signal;
use std::time::{Duration, Instant};
use tokio::io::AsyncReadExt;

async fn assert_heard(speaker: &mut SendStream, listener: &mut RecvStream) {
    speaker.send_all(b"\0\x02hi").await.unwrap();
    assert_eq!(&listener.read_u32().await.unwrap().to_be_bytes(), b"\0\x02hi");
}

#[test]
fn a_room_spans_gateways_outlasts_its_home_and_gives_code_3_without_a_cluster() {
    let site = Site::new();
    let (addresses, client) = (list::<3>(&site), site.client());
    let mut gateways = Vec::from([0, 1, 2].map(|id| start(&site, &addresses, id, "--cluster")));
    await_members(&Vec::from_iter(&gateways), 3);
    block_on(async {
        let mut phones = Vec::new();
        for gateway in &gateways {
            let connection = gateway.connect(&client).await;
            phones.push((join(&connection, 7).await, connection));
        }
        let deadline = Instant::now() + PATIENCE;
        let home = loop {
            match gateways.iter().position(|gateway| gateway.metric("cluster_logs") == 1) {
                Some(home) => break home,
                None => assert!(Instant::now() < deadline, "no gateway counts the log"),
            }
            tokio::time::sleep(Duration::from_millis(20)).await;
        };
        let _doomed = phones.remove(home);
        let [(one, first), (other, second)] = &mut phones[..] else { unreachable!() };
        assert_heard(&mut one.0, &mut other.1).await;

        drop(gateways.remove(home));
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

#[test]
fn a_gateway_that_is_stopped_with_unconfirmed_messages_fails_and_says_so() {
    let site = Site::new();
    let (addresses, client) = (list::<3>(&site), site.client());
    let mut gateways = [0, 1, 2].map(|id| start(&site, &addresses, id, "--cluster --drain-timeout 100ms"));
    await_members(&Vec::from_iter(&gateways), 3);
    block_on(async {
        let mut phones = Vec::new();
        for gateway in &gateways {
            let connection = gateway.connect(&client).await;
            phones.push((join(&connection, 7).await, connection));
        }
        let deadline = Instant::now() + PATIENCE;
        while gateways.iter().all(|gateway| gateway.metric("cluster_logs") == 0) {
            assert!(Instant::now() < deadline, "no gateway counts the log");
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
        let leaver = gateways.iter().position(|gateway| gateway.metric("cluster_logs") == 0).unwrap();
        for other in (0..3).filter(|&other| other != leaver) {
            gateways[other].signal(Signal::STOP);
            rustix::process::waitpid(Some(gateways[other].pid()), rustix::process::WaitOptions::UNTRACED).unwrap();
        }
        let ((speaker, _), connection) = &mut phones[leaver];
        speaker.send_all(b"\0\x02hi").await.unwrap();
        connection.close(0, "").await.unwrap();
        let leaver = &mut gateways[leaver];
        leaver.signal(Signal::TERM);
        leaver.await_log("an exit would lose messages");
        leaver.signal(Signal::TERM);
        leaver.await_log("stopped with messages");
        assert_eq!(leaver.await_exit().code(), Some(1));
    });
}

#[test]
fn a_stopping_gateway_outlasts_its_overtime_for_an_acknowledged_message() {
    let site = Site::new();
    let (addresses, client) = (list::<2>(&site), site.client());
    let [mut leaver, other] = [0, 1].map(|id| start(&site, &addresses, id, "--cluster --drain-timeout 100ms"));
    await_members(&[&leaver, &other], 2);
    block_on(async {
        let connection = leaver.connect(&client).await;
        let (mut speaker, _room) = join(&connection, 7).await;
        other.signal(Signal::STOP);
        rustix::process::waitpid(Some(other.pid()), rustix::process::WaitOptions::UNTRACED).unwrap();
        speaker.send_all(b"\0\x02hi").await.unwrap();
        connection.close(0, "").await.unwrap();
    });
    leaver.signal(Signal::TERM);
    std::thread::sleep(Duration::from_secs(62));
    other.signal(Signal::CONT);
    assert_eq!(leaver.await_exit().code(), Some(0));
}

#[test]
fn a_gateway_that_is_leaving_takes_a_list_that_lacks_it() {
    let site = Site::new();
    let (addresses, client) = (list::<1>(&site), site.client());
    let gateway = start(&site, &addresses, 0, "--cluster --receive-rate 200");
    await_members(&[&gateway], 1);
    block_on(async {
        // What it has yet to read keeps it running.
        let connections = [gateway.connect(&client).await, gateway.connect(&client).await];
        let [(mut speaker, _room), (_seat, mut listener)] =
            [join(&connections[0], 7).await, join(&connections[1], 7).await];
        speaker.send_all(&b"\0\x02hi".repeat(2500)).await.unwrap();
        listener.read_u32().await.unwrap();
        gateway.signal(Signal::TERM);
        gateway.await_log("evacuating");
        site.write("list", format!("1 {}\n", patience::free_address()));
        gateway.signal(Signal::HUP);
        let line = gateway.await_log("reload");
        assert!(line.contains("reloaded"), "{line}");
    });
}

#[test]
fn a_second_signal_that_drops_unread_messages_says_so() {
    let site = Site::new();
    let (addresses, client) = (list::<1>(&site), site.client());
    // A drain would read the messages at once. With a shared address it begins only after 3 s.
    let shared = addresses[0].ip();
    let mut gateway = start(&site, &addresses, 0, &format!("--cluster --receive-rate 200 --shared-address {shared}"));
    await_members(&[&gateway], 1);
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

#[test]
fn a_gateway_that_has_lost_its_majority_confirms_its_messages_and_exits_on_the_operators_word() {
    let site = Site::new();
    let (addresses, client) = (list::<3>(&site), site.client());
    let [mut kept, lost @ ..] = [0, 1, 2].map(|id| start(&site, &addresses, id, "--cluster --drain-timeout 1s"));
    await_members(&[&kept, &lost[0], &lost[1]], 3);
    block_on(async {
        let connection = kept.connect(&client).await;
        let (mut speaker, _room) = join(&connection, 7).await;
        drop(lost);
        speaker.send_all(b"\0\x02hi").await.unwrap();
        site.write("list", format!("0 {}\n", addresses[0]));
        kept.signal(Signal::HUP);
        kept.await_log("the list is refused");
        assert!(kept.metric("cluster_unconfirmed_bytes") > 0);
        kept.signal(Signal::TERM);
        kept.await_log("evacuating");
        kept.signal(Signal::USR2);
        assert_eq!(kept.await_exit().code(), Some(0));
    });
}
