//! A writer counts as waiting from the send that is cut short, and only for as long as it keeps trying.

use crate::harness::*;
use crate::race::Woken;
use moorline_core::{BlockReason, StreamWriter};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

const WINDOW: usize = 1000;

/// A writer that has used all of its stream's credit. Nothing but a wait keeps the connection from idling out.
fn out_of_credit() -> (World, App, App, StreamWriter) {
    let (mut world, client, server) = World::connected(|config| {
        let transport = &mut config.transport;
        (transport.stream_window, transport.keep_alive) = (WINDOW as u32, None);
        transport.idle_timeout = Duration::from_secs(4);
    });
    client.log().paused = true;
    let stream = world.open(&server);
    let mut writer = world.turn(&server, move |turn| turn.writer(stream)).unwrap();
    assert_eq!(writer.try_send(&[0; WINDOW]), Ok(WINDOW));
    world.quieten();
    (world, client, server, writer)
}

fn blocked(world: &mut World, app: &App, stream: StreamId) -> Option<(BlockReason, u64)> {
    world.turn(app, move |turn| turn.blocked(stream)).map(|it| (it.reason, it.duration.as_secs()))
}

#[test]
fn a_send_that_was_cancelled_does_not_keep_its_connection_alive() {
    let (mut world, _, server, mut writer) = out_of_credit();
    assert!(writer.poll_send(&mut Context::from_waker(Waker::noop()), b"more").is_pending());
    assert_eq!(blocked(&mut world, &server, writer.id()), Some((BlockReason::StreamCredit, 0)));
    world.run_for(2500 * MS);
    assert_eq!(blocked(&mut world, &server, writer.id()), None);
    world.expect(6 * SECOND, |_| server.error() == Some(ConnectionError::TimedOut));
}

#[test]
fn a_send_that_goes_on_waiting_keeps_its_connection_alive_and_is_woken() {
    let (mut world, client, server, mut writer) = out_of_credit();
    let woken = Arc::new(Woken(true.into()));
    let mut is_sent = || {
        let waker = Waker::from(woken.clone());
        woken.0.swap(false, Relaxed) && writer.poll_send(&mut Context::from_waker(&waker), b"more").is_ready()
    };
    assert!(!world.run_until(20 * SECOND, |_| is_sent()));
    let stream = *client.log().opened.first().unwrap();
    assert_eq!(blocked(&mut world, &server, stream), Some((BlockReason::StreamCredit, 20)));
    world.resume(&client, stream);
    world.expect(2 * RTT, |_| is_sent());
}

#[test]
fn a_loop_that_polls_is_reported_as_blocked_until_it_gives_up() {
    let (mut world, _, server, mut writer) = out_of_credit();
    for second in 0..10 {
        assert_eq!(writer.try_send(b"more"), Ok(0));
        assert_eq!(blocked(&mut world, &server, writer.id()), Some((BlockReason::StreamCredit, second)));
        world.run_for(SECOND);
    }
    world.run_for(1500 * MS);
    assert_eq!(blocked(&mut world, &server, writer.id()), None);
}

/// A hundred writers are refused once by `offer`, and never come back. Returns how long another then waits at most, in
/// sending 100 KB. It begins by polling.
fn longest_wait_behind_absent_writers(offer: fn(&mut StreamWriter, &[u8])) -> Micros {
    let (mut world, _, server) = World::connected(|config| config.transport.unidirectional_streams = 200);
    let mut writers = Vec::from_iter((0..101).map(|_| {
        let stream = world.open(&server);
        world.turn(&server, move |turn| turn.writer(stream)).unwrap()
    }));
    let mut writer = writers.pop().unwrap();
    writers.iter_mut().for_each(|writer| offer(writer, &[0; 4000]));
    world.run_for(10 * MS);
    let data = [0; 100_000];
    let (mut sent, mut sent_at, mut longest) = (writer.try_send(&data).unwrap(), world.now, 0);
    world.run_for(MS);
    let woken = Arc::new(Woken(true.into()));
    while sent < data.len() {
        world.expect(30 * SECOND, |_| woken.0.swap(false, Relaxed));
        let waker = Waker::from(woken.clone());
        while sent < data.len()
            && let Poll::Ready(taken) = writer.poll_send(&mut Context::from_waker(&waker), &data[sent..])
        {
            (sent, sent_at, longest) = (sent + taken.unwrap(), world.now, longest.max(world.now - sent_at));
        }
    }
    longest
}

#[test]
fn a_send_that_follows_a_short_try_does_not_wait_among_the_pollers() {
    let wait = longest_wait_behind_absent_writers(|writer, data| _ = writer.try_send(data));
    assert!(wait < 3 * RTT, "{wait} µs");
}

#[test]
fn a_line_of_cancelled_sends_idles_the_path_only_once() {
    let cancel =
        |writer: &mut StreamWriter, data: &[u8]| _ = writer.poll_send(&mut Context::from_waker(Waker::noop()), data);
    let wait = longest_wait_behind_absent_writers(cancel);
    assert!(wait < 250 * MS, "{wait} µs");
}

/// Twenty writers among 900 come `late_ms` after their first wake-up, and at once after any other. The rest have
/// cancelled their sends. Gives the least that one of them sends in the two round trips after it has come.
fn least_of_first_turns(late_ms: u64) -> usize {
    let (mut world, _, server) = World::connected(|config| config.transport.unidirectional_streams = 1000);
    let mut writers = Vec::from_iter((0..900).map(|_| {
        let stream = world.open(&server);
        (world.turn(&server, move |turn| turn.writer(stream)).unwrap(), Arc::new(Woken(false.into())))
    }));
    let send = |(writer, woken): &mut (StreamWriter, Arc<Woken>)| {
        let (waker, mut sent) = (Waker::from(woken.clone()), 0);
        while let Poll::Ready(taken) = writer.poll_send(&mut Context::from_waker(&waker), &[0; 30_000]) {
            sent += taken.unwrap();
        }
        sent
    };
    writers.iter_mut().for_each(|writer| _ = send(writer));
    let mut turns = [(None, 0); 20];
    for ms in 0..2000 {
        world.run_for(MS);
        for (writer, (comes_at, sent)) in writers[50..].iter_mut().zip(&mut turns) {
            let is_woken = writer.1.0.swap(false, Relaxed);
            *comes_at = comes_at.or(is_woken.then_some(ms + late_ms));
            if comes_at.is_some_and(|at| ms == at || (is_woken && (at..=at + 2 * RTT / MS).contains(&ms))) {
                *sent += send(writer);
            }
        }
    }
    turns.iter().map(|it| it.1).min().unwrap()
}

#[test]
fn writers_that_are_late_for_the_first_time_keep_their_turns_beside_cancelled_sends() {
    // Among 900, a turn is 16 initial windows divided by that.
    for late_ms in [0, 3, 10, 30, 60, 95, 500] {
        let sent = least_of_first_turns(late_ms);
        assert!(sent >= 200, "one that was {late_ms} ms late had {sent} bytes of its turn");
    }
}
