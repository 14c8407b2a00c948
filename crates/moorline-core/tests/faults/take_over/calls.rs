//! Every call of another thread, at every step of a take-over that is committed or abandoned, on a busy worker.
//!
//! One that is accepted takes effect once and in its order. Only a commit may refuse one, or end the connection for one that
//! needs the old process, and then both ends are told.

use super::Scene;
use super::steps::TakeOver;
use crate::harness::*;
use moorline_core::{
    ConnectionRef, Group, Handler, Member, ReadError, SendError, Service, StreamOpener, StreamWriter, Turn,
};
use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::{Arc, Mutex};
use std::time::Duration;

/// Each call comes between the posts "a" and "c" to this stream.
const POSTED: StreamId = StreamId(0);
const WRITTEN: StreamId = StreamId(4);
const JOINED: StreamId = StreamId(8);
const OPENED: StreamId = StreamId(3);
/// More than a phone's window.
const BEHIND: usize = 40_000;
const KEEP_ALIVE: Option<Duration> = Some(Duration::from_secs(7));

/// What the application's threads have of a connection, in one process.
struct Parts {
    connection: ConnectionRef,
    group: Group,
    opener: StreamOpener,
    writer: Option<StreamWriter>,
    member: Option<Member>,
    read: usize,
    has_ended: bool,
}

/// By the phone's number, which is its first byte.
#[derive(Clone, Default)]
struct Process(Arc<Mutex<BTreeMap<u8, Parts>>>);

struct Subject(Process, Option<u8>);

impl Process {
    fn with<R>(&self, number: u8, work: impl FnOnce(&mut Parts) -> R) -> R {
        work(self.0.lock().unwrap().get_mut(&number).unwrap())
    }

    fn enter(&self, turn: &mut Turn<'_>, number: u8, writer: Option<StreamWriter>, member: Option<Member>) {
        let (connection, group, opener) = (turn.handle(), turn.group(number.into()), turn.opener().unwrap());
        let parts = Parts { connection, group, opener, writer, member, read: 0, has_ended: false };
        self.0.lock().unwrap().insert(number, parts);
    }
}

/// A successor's, which keeps its member as long as it lasts itself.
struct Restored(Subject, #[expect(dead_code, reason = "it is kept for its place")] Option<Member>);

impl Service for Process {
    fn accept(&self, _: &mut Turn<'_>) -> Box<dyn Handler> {
        Box::new(Subject(self.clone(), None))
    }

    fn restore(&self, turn: &mut Turn<'_>, saved: &[u8]) -> Option<Box<dyn Handler>> {
        let member = (saved[1] == 1).then(|| turn.rejoin(JOINED, saved[0].into()));
        self.enter(turn, saved[0], None, None);
        Some(Box::new(Restored(Subject(self.clone(), Some(saved[0])), member)))
    }
}

impl Handler for Subject {
    fn on_data(&mut self, turn: &mut Turn<'_>, _: StreamId, data: &[u8], _: bool) -> usize {
        if self.1.is_none() {
            let (writer, member) = (turn.writer(WRITTEN), turn.join(JOINED, &turn.group(data[0].into())));
            self.0.enter(turn, *self.1.insert(data[0]), Some(writer.unwrap()), Some(member.unwrap()));
        }
        self.0.with(self.1.unwrap(), |parts| parts.read += data.len());
        data.len()
    }

    fn on_message(&mut self, turn: &mut Turn<'_>, _: Box<dyn std::any::Any + Send>) {
        _ = turn.post(POSTED, b"b");
    }

    fn on_closed(&mut self, _: &mut Turn<'_>, _: &ConnectionError) {
        self.0.with(self.1.unwrap(), |parts| parts.has_ended = true);
    }

    fn save(&self, out: &mut Vec<u8>) -> bool {
        out.extend([self.1.unwrap(), self.0.with(self.1.unwrap(), |parts| parts.member.is_some()).into()]);
        true
    }
}

impl Handler for Restored {
    fn on_data(&mut self, turn: &mut Turn<'_>, stream: StreamId, data: &[u8], fin: bool) -> usize {
        self.0.on_data(turn, stream, data, fin)
    }

    fn on_closed(&mut self, turn: &mut Turn<'_>, error: &ConnectionError) {
        self.0.on_closed(turn, error);
    }
}

/// What can be seen afterwards.
struct Seen<'a> {
    phone: &'a App,
    /// Of an upload of 2,000 bytes.
    read_by_server: usize,
    keep_alive: Option<Duration>,
}

impl Seen<'_> {
    fn has(&self, stream: StreamId, data: &[u8], is_finished: bool) -> bool {
        self.phone.read(stream) == Reading { data: data.into(), end: is_finished.then_some(Ok(())) }
    }

    fn is_reset(&self, stream: StreamId, code: u64) -> bool {
        self.phone.read_end(stream) == Some(Err(ReadError::Reset(code)))
    }

    fn is_closed(&self) -> bool {
        self.phone.error() == Some(ConnectionError::PeerClosed { code: 5, reason: "why".into() })
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    /// Any successor takes it.
    Post,
    Plain,
    /// The same, and the post behind it does not arrive.
    Final,
    /// It needs the old process.
    Local,
}

/// The call returns whether it was accepted, if it says. One that does not is for a connection that has not passed yet.
type Case = (&'static str, Kind, fn(&mut Parts) -> Option<bool>, fn(&Seen<'_>) -> bool);

fn says<T, E>(outcome: Result<T, E>) -> Option<bool> {
    Some(outcome.is_ok())
}

fn silent<T>(_: T) -> Option<bool> {
    None
}

#[rustfmt::skip]
const CASES: &[Case] = &[
    ("finish a member that is behind", Kind::Plain, |it| silent(it.member.take().map(Member::finish)), |it| it.has(JOINED, &pattern(BEHIND), true)),
    ("post", Kind::Post, |it| says(it.connection.post(POSTED, "b".into())), |it| it.has(POSTED, b"abc", false)),
    ("post nothing", Kind::Post, |it| says(it.connection.post(POSTED, "".into())), |_| true),
    ("finish", Kind::Final, |it| says(it.connection.finish(POSTED)), |it| it.has(POSTED, b"a", true)),
    ("reset", Kind::Final, |it| says(it.connection.reset(POSTED, 5)), |it| it.is_reset(POSTED, 5)),
    ("stop", Kind::Plain, |it| says(it.connection.stop(WRITTEN, 5)), |it| it.phone.send_end(WRITTEN) == Some(Err(SendError::Stopped(5)))),
    ("set_priority", Kind::Plain, |it| says(it.connection.set_priority(POSTED, -1)), |_| true),
    ("return_credit", Kind::Plain, |it| says(it.connection.return_credit(POSTED, 0)), |_| true),
    ("move_to", Kind::Plain, |it| says(it.connection.move_to(1)), |_| true),
    ("send_datagram", Kind::Plain, |it| says(it.connection.send_datagram_with("b".into(), moorline_core::DatagramOptions::default().expires_after(Duration::from_secs(9)))), |it| it.phone.log().datagrams.len() == 1),
    ("close", Kind::Final, |it| says(it.connection.close(5, "why")), |it| it.is_closed() && it.phone.read(POSTED).data == b"a"),
    ("abort", Kind::Final, |it| says(it.connection.abort(5, "why")), |it| it.is_closed()),
    ("message", Kind::Local, |it| says(it.connection.message(Box::new(()))), |it| it.has(POSTED, b"abc", false)),
    ("run", Kind::Local, |it| says(it.connection.run(|turn| _ = turn.post(POSTED, b"b"))), |it| it.has(POSTED, b"abc", false)),
    ("set_keep_alive", Kind::Plain, |it| says(it.connection.set_keep_alive(KEEP_ALIVE)), |it| it.keep_alive == KEEP_ALIVE),
    ("set_receive_rate", Kind::Plain, |it| says(it.connection.set_receive_rate(Some(200))), |it| it.read_by_server < 2000),
    ("set_allowance", Kind::Plain, |it| says(it.connection.set_allowance(Some(60))), |_| true),
    ("update_keys", Kind::Plain, |it| says(it.connection.update_keys()), |_| true),
    ("open", Kind::Local, |it| Some(it.opener.open(Unidirectional).is_some_and(|mut it| it.finish().is_ok())), |it| it.has(OPENED, b"", true)),
    ("send by a writer", Kind::Local, |it| Some(it.writer.as_mut()?.try_send(b"b") == Ok(1)), |it| it.has(WRITTEN, b"b", false)),
    ("post by a writer", Kind::Post, |it| says(it.writer.as_mut()?.poster().post("b".into())), |it| it.has(WRITTEN, b"b", false)),
    ("finish a writer", Kind::Local, |it| says(it.writer.as_mut()?.finish()), |it| it.has(WRITTEN, b"", true)),
    ("drop a writer", Kind::Plain, |it| silent(it.writer.take()), |it| it.is_reset(WRITTEN, 0)),
    ("join by a writer", Kind::Local, |it| says(it.writer.as_mut()?.join(&it.group).map(Member::finish)), |it| it.has(WRITTEN, b"", true)),
    ("finish a member", Kind::Plain, |it| silent(it.member.take().map(Member::finish)), |it| it.has(JOINED, b"", true)),
    ("reset a member", Kind::Plain, |it| silent(it.member.take().map(|it| it.reset(5))), |it| it.is_reset(JOINED, 5)),
    ("drop a member", Kind::Plain, |it| silent(it.member.take()), |it| it.is_reset(JOINED, 0)),
];

fn phone_for(scene: &mut Scene, number: u8) -> App {
    let phone = scene.guest_for(b"", |_| {});
    scene.world.turn(&phone, move |turn| {
        assert_eq!([(); 2].map(|()| turn.open_stream(Bidirectional).unwrap()), [WRITTEN, JOINED]);
        turn.post(JOINED, &[number]).unwrap();
    });
    scene.world.run_for(RTT);
    phone
}

/// Returns the cases that went wrong, or `None` if the take-over has fewer steps.
fn play(seed: u64, is_abandoned: bool, step: usize) -> Option<Vec<&'static str>> {
    let (old, new) = (Process::default(), Process::default());
    let mut scene = Scene::bare(seed, Arc::new(old.clone()), |_| {});
    (scene.fails_at_commit, scene.piece_len) = (is_abandoned, 1 << 20);
    (scene.service, scene.world.recording) = (Arc::new(new.clone()), false);
    let phones = Vec::from_iter((0..CASES.len() as u8 + 20).map(|number| phone_for(&mut scene, number)));
    phones[0].log().paused = true;
    old.with(0, |parts| parts.group.publish(&pattern(BEHIND))).unwrap();
    scene.world.run_for(5 * RTT);

    let (host, accepted) = (&mut scene.world[scene.gateway], Rc::new(RefCell::new(None)));
    (host.costs, host.slowdown) = (moorline_sim::world::Costs::GATEWAY, 100);
    let (process, endpoint, outcomes, mut steps) = (old.clone(), host.endpoint.clone(), accepted.clone(), 0..);
    scene.at_each_step = Box::new(move || {
        let (mut all, now) = (process.0.lock().unwrap(), steps.next().unwrap());
        for parts in all.values().skip(CASES.len()).filter(|_| now % 8 == 0) {
            (0..20).for_each(|_| parts.connection.post(POSTED, pattern(50).into()).unwrap());
        }
        let is_committed = endpoint.late().is_some();
        let call = |((_, _, call, _), parts): (&Case, &mut Parts)| {
            parts.connection.post(POSTED, "a".into()).unwrap();
            let is_accepted = call(parts).unwrap_or(!is_committed);
            parts.connection.post(POSTED, "c".into()).unwrap();
            is_accepted
        };
        if now == step {
            outcomes.replace(Some((is_committed, Vec::from_iter(CASES.iter().zip(all.values_mut()).map(call)))));
        }
    });
    assert_eq!(TakeOver::new(&mut scene, None).run().0.is_err(), is_abandoned);
    let (was_committed, accepted) = accepted.take()?;
    assert_eq!(scene.lost_late, 0);

    let world = &mut scene.world;
    phones[0].log().paused = false;
    for phone in &phones[..CASES.len()] {
        _ = phone.connection.run(|turn| [POSTED, JOINED].into_iter().for_each(|it| turn.offer_again(it)));
        _ = phone.connection.post(POSTED, pattern(2000).into());
    }
    world.run_for(2 * SECOND);
    let mut is_right = |number: usize| {
        let ((_, kind, _, has_effect), phone) = (CASES[number], &phones[number]);
        // One that has ended before the take-over is never restored.
        let server = if is_abandoned || !new.0.lock().unwrap().contains_key(&(number as u8)) { &old } else { &new };
        let (connection, read, has_ended) =
            server.with(number as u8, |it| (it.connection.clone(), it.read, it.has_ended));
        let (tell, keep_alive) = std::sync::mpsc::channel();
        _ = connection.run(move |turn| _ = tell.send(turn.config().keep_alive));
        world.run_for(RTT);
        let seen = Seen { phone, read_by_server: read, keep_alive: keep_alive.try_recv().ok().flatten() };
        let may_end = !is_abandoned && kind == Kind::Local;
        if phone.peer_failure() == Some(Code::NO_ERROR) {
            return may_end && has_ended && b"ab".starts_with(&phone.read(POSTED).data);
        }
        if !accepted[number] {
            return was_committed && kind != Kind::Post && seen.has(POSTED, b"ac", false);
        }
        let has_posts = kind == Kind::Final || [&b"ac"[..], b"abc"].iter().any(|it| seen.has(POSTED, it, false));
        has_effect(&seen) && has_posts
    };
    Some(Vec::from_iter((0..CASES.len()).filter(|&number| !is_right(number)).map(|number| CASES[number].0)))
}

fn at_every_step(is_abandoned: bool) {
    for seed in 0..2 {
        let steps = Vec::from_iter((0..).map_while(|step| Some((step, play(seed, is_abandoned, step)?))));
        assert!(steps.len() > 10, "only {} steps", steps.len());
        let wrong = Vec::from_iter(steps.iter().filter(|(_, wrong)| !wrong.is_empty()));
        assert!(wrong.is_empty(), "seed {seed}, of {} steps: {wrong:?}", steps.len());
    }
}

#[test]
fn an_accepted_call_takes_effect_once_whichever_step_of_a_take_over_it_meets() {
    at_every_step(false);
}

#[test]
fn an_abandoned_take_over_refuses_no_call_and_ends_no_connection() {
    at_every_step(true);
}
