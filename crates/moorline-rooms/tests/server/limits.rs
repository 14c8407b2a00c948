//! Full queues, limits and broken frames.

use crate::scene::*;
use moorline::{ConnectionError, ReadError};
use moorline_rooms::wire::{self, CODE_BROKEN, MARK, Up};
use moorline_rooms::{Event, Limits, RoomControl};
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

fn limited(change: impl FnOnce(&mut Limits)) -> (Scene, moorline::Server) {
    let (scene, mut limits) = (Scene::new(), Limits::default());
    change(&mut limits);
    let server = scene.rooms().limits(limits).serve(scene.builder(), ANY_PORT).unwrap();
    (scene, server)
}

#[tokio::test(flavor = "multi_thread")]
async fn publishers_that_fill_every_queue_are_slowed_and_lose_nothing() {
    let (scene, server) = Scene::started();
    for (room, count, len) in [(1, 40, wire::MESSAGE_MAX - 5), (2, 5000, 20)] {
        let mut rooms = Vec::new();
        for player in ["ada", "bo", "cy"] {
            rooms.push(scene.member(server.local_addr(), player, room).await);
        }
        converse(&rooms, count, len, Duration::ZERO).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_message_that_waits_for_room_is_judged_once() {
    let (scene, server) = Scene::started();
    let phone = scene.stock_phone(server.local_addr(), "ada").await;
    let mut stream = Frames::joined(&phone, PLAIN, 1).await;
    // Each counts for 16 bytes and more of the 64 KiB that a seat may have unconfirmed.
    stream.put(&[vec![publish(b""); 50_000], vec![Up::Ask]].concat()).await;
    for _ in 0..50_000 {
        assert_eq!(stream.next().await.unwrap(), "Own");
    }
    assert_eq!(scene.rules.checks.load(Relaxed), 50_000);
}

#[tokio::test]
async fn a_panic_refuses_a_message_or_repeats_a_request_and_ends_no_connection() {
    let (scene, server) = Scene::started();
    let session = scene.steadfast(server.local_addr(), "ada");
    let room = entered(session.join(1)).await;
    _ = (room.publish("poison"), room.publish("hello"), room.hurry());
    expect(&room, &["Refused poison", "Confirmed hello"]).await;
    assert_eq!(soon(session.request("poison")).await.unwrap(), "adapoison");
    assert_eq!(scene.rules.count("login"), 1);
}

/// How many of 100 rounds of `spam`, which has one message, pass in a few ticks, and how long those took.
async fn passed_in_a_moment(spam: &[Up<'_>]) -> (usize, Duration) {
    let (scene, server) = limited(|limits| limits.bytes_per_second = 20_000);
    let (phone, began) = (scene.stock_phone(server.local_addr(), "ada").await, std::time::Instant::now());
    let mut stream = Frames::joined(&phone, PLAIN, 1).await;
    stream.put(&spam.repeat(100)).await;
    until(|| scene.rules.checks.load(Relaxed) > 0).await;
    tokio::time::sleep(Duration::from_millis(300)).await;
    (scene.rules.checks.load(Relaxed), began.elapsed())
}

#[tokio::test]
async fn refusals_and_needless_asks_count_against_the_rate() {
    for spam in [vec![publish(b"rude")], [vec![publish(b"")], vec![Up::Ask; 32]].concat()] {
        let (passed, time) = passed_in_a_moment(&spam).await;
        assert!(passed as u64 <= 21 + 10 * time.as_secs(), "{passed} in {time:?}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_player_that_stops_reading_holds_nobody_up_and_is_told_of_its_gap() {
    let (scene, server) = Scene::started();
    let deaf = scene.member(server.local_addr(), "deaf", 1).await;
    let others = [scene.member(server.local_addr(), "ada", 1).await, scene.member(server.local_addr(), "bo", 1).await];
    converse(&others, 250, 60_000, Duration::ZERO).await;
    let mut heard = 0;
    loop {
        match soon(deaf.next()).await.unwrap() {
            Event::Message { .. } => heard += 1,
            Event::Gap { .. } => break,
            _ => {}
        }
        assert!(heard < 500, "30 MB were kept for it");
    }
    others[0].publish("still there?").unwrap();
    expect(&deaf, &["ada: still there?"]).await;
}

#[tokio::test]
async fn a_player_past_its_rate_is_slowed_in_all_of_its_rooms_together_and_loses_nothing() {
    let (scene, server) = limited(|limits| limits.bytes_per_second = 100_000);
    let (session, began) = (scene.session(server.local_addr(), "ada"), std::time::Instant::now());
    let rooms = [[entered(session.join(1)).await], [entered(session.join(2)).await]];
    tokio::join!(converse(&rooms[0], 100, 928, Duration::ZERO), converse(&rooms[1], 100, 928, Duration::ZERO));
    assert!(began.elapsed() > Duration::from_millis(950), "200,000 bytes took {:?}", began.elapsed());
}

#[tokio::test]
async fn a_player_earns_no_new_burst_in_a_room_by_dialling_again() {
    let (scene, server) = limited(|limits| limits.bytes_per_second = 100_000);
    let began = std::time::Instant::now();
    for attempt in 1..=6 {
        let phone = scene.stock_phone(server.local_addr(), "ada").await;
        let mut stream = Frames::joined(&phone, PLAIN, attempt).await;
        stream.put(&[publish(&[0; 50_000]), Up::Ask]).await;
        assert_eq!(stream.next().await.unwrap(), "Own");
    }
    assert!(began.elapsed() > Duration::from_millis(1900), "300,000 bytes took {:?}", began.elapsed());
}

#[tokio::test]
async fn one_room_too_many_is_refused_and_a_leave_makes_space() {
    let (scene, server) = limited(|limits| limits.rooms = 2);
    let session = scene.session(server.local_addr(), "ada");
    let rooms = [entered(session.join(1)).await, entered(session.join(2)).await];
    expect(&session.join(3), &["Full(\"a connection may be in 2 rooms\")"]).await;
    rooms[0].leave();
    expect(&rooms[0], &["Left"]).await;
    entered(session.join(3)).await;
}

#[tokio::test]
async fn joins_past_the_rate_are_reset_before_the_application_is_asked() {
    let (scene, server) = limited(|limits| (limits.rooms, limits.joins_per_second) = (2, 1));
    let (phone, began) = (scene.stock_phone(server.local_addr(), "ada").await, std::time::Instant::now());
    let mut resets = 0;
    for attempt in 1..=40 {
        resets += usize::from(Frames::open(&phone, &[first_join(1, attempt)]).await.next().await.is_err());
    }
    let asked = scene.rules.count("join");
    assert!(asked + resets == 40 && (4..=5 + began.elapsed().as_secs() as usize).contains(&asked), "{asked} {resets}");
}

#[tokio::test]
async fn a_phone_cannot_start_more_calls_by_resetting_its_requests() {
    let (scene, server) = limited(|limits| limits.calls = 3);
    let phone = scene.stock_phone(server.local_addr(), "ada").await;
    for number in 1..=3 {
        let _reset = Frames::open(&phone, &[Up::Request { number, body: b"hold" }]).await;
        until(|| scene.rules.count("request") == number as usize).await;
    }
    let ask = async || Frames::open(&phone, &[Up::Request { number: 4, body: b"!" }]).await.next().await;
    assert_eq!(ask().await, Err(ReadError::Reset(wire::CODE_LATER)));
    scene.rules.held.lock().unwrap().clear();
    assert_eq!(ask().await.unwrap(), "Answer ada!");
}

/// The gateway allows 128 streams at once, so one that it kept in any of these ways would stop the phone.
#[tokio::test]
async fn every_way_to_end_a_stream_gives_its_place_back() {
    let (scene, server) = limited(|limits| limits.joins_per_second = 1_000_000);
    let phone = scene.stock_phone(server.local_addr(), "ada").await;
    for attempt in (1..).step_by(4).take(140) {
        let mut answered = Frames::open(&phone, &[Up::Request { number: attempt, body: b"" }]).await;
        answered.send.finish().unwrap();
        let mut denied = Frames::open(&phone, &[first_join(FORBIDDEN, attempt)]).await;
        let mut cut_short = Frames::open(&phone, &[]).await;
        cut_short.send.finish().unwrap();
        let mut left = Frames::joined(&phone, 1, attempt).await;
        left.put(&[Up::Leave]).await;
        let mut finished = Frames::joined(&phone, 2, attempt + 1).await;
        finished.send.finish().unwrap();
        drop(Frames::joined(&phone, 3, attempt + 2).await);
        drop(Frames::open(&phone, &[first_join(4, attempt + 3)]).await);
        assert_eq!(answered.next().await.unwrap(), "Answer ada");
        assert_eq!(denied.next().await.unwrap(), "Denied members only");
        assert_eq!(left.next().await.unwrap(), "Left ");
        assert!(cut_short.next().await.is_err() && finished.next().await.is_err());
    }
}

#[tokio::test]
async fn a_frame_that_is_broken_or_out_of_place_closes_only_its_own_connection() {
    let (scene, server) = Scene::started();
    let ada = scene.member(server.local_addr(), "ada", PLAIN).await;
    let marked = |frames: &[Up<'_>]| [&MARK[..], &encoded(frames)].concat();
    let cases = [
        (false, marked(&[publish(b"x")]), "a stream has no first frame"),
        (false, marked(&[Up::Hello { instance: 1, token: b"ada" }]), "a connection has one login"),
        (false, [&MARK[..], &[0x0f]].concat(), "unknown kind"),
        (false, [&MARK[..], &[0xbf, 0xff, 0xff, 0xf2]].concat(), "too long"),
        (false, b"GET /".to_vec(), "only rooms"),
        (true, encoded(&[first_join(2, 2)]), "not a room's"),
        (true, encoded(&[Up::Leave, publish(b"x")]), "after LEAVE"),
    ];
    for (index, (is_seated, bytes, why)) in cases.into_iter().enumerate() {
        let phone = scene.stock_phone(server.local_addr(), &format!("rogue {index}")).await;
        let (mut send, _recv) = match is_seated {
            true => Some(Frames::joined(&phone, PLAIN, 1).await).map(|it| (it.send, it.recv)).unwrap(),
            false => phone.open_bi().await.unwrap(),
        };
        _ = send.send_all(&bytes).await;
        let error = soon(phone.closed()).await;
        assert!(
            matches!(&error, ConnectionError::PeerClosed { code: CODE_BROKEN, reason } if reason.contains(why)),
            "{error}"
        );
    }
    scene.member(server.local_addr(), "bo", PLAIN).await.publish("all is well").unwrap();
    expect(&ada, &[": all is well"]).await;
}

#[tokio::test]
async fn a_probe_changes_nothing_and_says_whether_the_gateway_drains() {
    let (scene, server) = Scene::started();
    let phone = scene.stock_phone(server.local_addr(), "ada").await;
    let probe = async || Frames::open(&phone, &[Up::OtherVersion(wire::PROBE)]).await.next().await.unwrap();
    assert!(probe().await.starts_with("Version"));
    let _holds_the_drain = Frames::open(&phone, &[Up::Request { number: 1, body: b"hold" }]).await;
    until(|| scene.rules.count("request") == 1).await;
    let drained = tokio::task::spawn_blocking(move || server.drain(1000, Duration::from_secs(60)));
    soon(async { while probe().await != "Left " {} }).await;
    scene.rules.held.lock().unwrap().remove(0).send(Ok("done".into()));
    soon(drained).await.unwrap();
}

#[tokio::test]
async fn another_version_is_told_so_and_frames_may_come_a_byte_at_a_time() {
    let (scene, server) = Scene::started();
    let phone = soon(scene.client.connect(server.local_addr(), "localhost")).await.unwrap();
    let refusal = Frames::open(&phone, &[Up::OtherVersion(2)]).await.next().await;
    assert_eq!(refusal.unwrap(), "Version this gateway speaks version 1");
    let mut early = Frames::open(&phone, &[Up::Request { number: 0, body: b"?" }]).await;
    let (mut send, _recv) = phone.open_bi().await.unwrap();
    for byte in [&MARK[..], &encoded(&[Up::Hello { instance: 1, token: b"ada" }])].concat() {
        send.send_all(&[byte]).await.unwrap();
        tokio::time::sleep(Duration::from_millis(3)).await;
    }
    assert_eq!(early.next().await.unwrap(), "Answer ada?");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_late_joiner_that_has_used_up_its_replays_is_told_of_the_gap() {
    let (scene, server) = Scene::started();
    let control = RoomControl::new(server.endpoint(), 1);
    let (_keeper, session) = (entered(control.join()).await, scene.session(server.local_addr(), "ada"));
    // On a slow machine the allowance returns as fast as it is used, and every join has the history.
    for _ in 0..5 {
        for _ in 0..60 {
            soon(control.publish(&[0; 60_000])).await.unwrap();
        }
        let room = entered(session.join_from(1, moorline_rooms::Start::Oldest)).await;
        room.leave();
        let mut has_history_or_gap = false;
        while let Some(event) = soon(room.next()).await {
            has_history_or_gap |= matches!(event, Event::Message { .. } | Event::Gap { .. });
        }
        assert!(has_history_or_gap);
    }
}

/// A phone that resumes opens its new streams before the gateway has read the resets of its old ones.
#[tokio::test]
async fn a_room_counts_once_however_many_streams_it_has() {
    let (scene, server) = limited(|limits| (limits.rooms, limits.joins_per_second) = (2, 1_000_000));
    let phone = scene.stock_phone(server.local_addr(), "ada").await;
    let _old = [Frames::joined(&phone, SLOW, 1).await, Frames::joined(&phone, 2, 2).await];
    let mut held = Frames::open(&phone, &[first_join(SLOW, 3)]).await;
    until(|| scene.rules.count("join") == 3).await;
    let _new = Frames::joined(&phone, 2, 4).await;
    scene.rules.admissions.lock().unwrap().remove(0).send(Ok(Default::default()));
    assert_eq!(held.next().await.unwrap(), "Welcome");
}

#[tokio::test]
async fn a_join_that_may_yet_be_denied_makes_no_other_room_full() {
    let (scene, server) = limited(|limits| (limits.rooms, limits.joins_per_second) = (1, 1_000_000));
    let phone = scene.stock_phone(server.local_addr(), "ada").await;
    drop(Frames::joined(&phone, SLOW, 1).await);
    let mut held = Frames::open(&phone, &[first_join(SLOW, 2)]).await;
    until(|| scene.rules.count("join") == 2).await;
    let early = Frames::open(&phone, &[first_join(2, 3)]).await.next().await;
    assert_eq!(early, Err(ReadError::Reset(wire::CODE_LATER)));
    scene.rules.admissions.lock().unwrap().remove(0).send(Err(moorline_rooms::Refusal::denied("no")));
    assert_eq!(held.next().await.unwrap(), "Denied no");
    Frames::joined(&phone, 2, 4).await;
}

#[tokio::test]
async fn a_join_that_passes_its_phones_leave_is_not_refused_for_good() {
    let (scene, server) = limited(|limits| (limits.rooms, limits.joins_per_second) = (1, 1_000_000));
    let phone = scene.stock_phone(server.local_addr(), "ada").await;
    let mut lobby = Frames::joined(&phone, 1, 1).await;
    let early = Frames::open(&phone, &[first_join(2, 2)]).await.next().await;
    assert!(matches!(early, Err(ReadError::Reset(_))), "{early:?}");
    lobby.put(&[Up::Leave]).await;
    assert_eq!(lobby.next().await.unwrap(), "Left ");
    Frames::joined(&phone, 2, 3).await;
}

/// The phone has not read the old stream to its end, so the gateway still has that stream.
#[tokio::test]
async fn a_room_that_was_closed_counts_no_longer() {
    let (scene, server) = limited(|limits| limits.rooms = 1);
    let (phone, control) =
        (scene.stock_phone(server.local_addr(), "ada").await, RoomControl::new(server.endpoint(), 1));
    let _unread = Frames::joined(&phone, 1, 1).await;
    for _ in 0..10 {
        soon(control.publish(&[0; 60_000])).await.unwrap();
    }
    soon(control.close()).await.unwrap();
    Frames::joined(&phone, 2, 2).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_app_that_starts_again_gets_all_of_its_rooms_back() {
    let (scene, server) = Scene::started();
    let mut runs = Vec::new();
    for _ in 0..3 {
        let session = scene.session(server.local_addr(), "ada");
        for room in Vec::from_iter((1..=64).map(|room| session.join(room))) {
            runs.push(entered(room).await);
        }
    }
}
