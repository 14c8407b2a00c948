//! One phone's connection, from its dial to its end, as a [`Handler`].

mod drain;
mod reading;
mod rooms;
mod sending;

use super::cast::Part;
use super::check::datagram::DatagramCheck;
use super::clock::{MS, Micros, NEVER, SECOND, to_secs};
use super::dial::{HANG_LIMIT, KEEP_ALIVE};
use super::director::Task;
use super::failover;
use super::handshakes::{Attempt, cause, could_be_an_outage};
use super::network::VOID;
use super::network::addresses::Lease;
use super::results::stats::{Group, Return};
use super::rng::Rng;
use super::stream::{Stream, StreamAt};
use super::target::Target;
use super::world::World;
use moorline::{ConnectionError, Direction, Handler, Instant, ReadError, SendError, StreamId, Turn};
use reading::End;
use std::any::Any;
use std::fmt::Display;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};

/// The transport's timers fire up to this late, so a phone sets its own that much early. Otherwise every
/// delay would include the wait for a timer's tick.
const EARLY: Micros = MS;

/// What a director can tell a phone.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Order {
    /// Make way for a new phone. One that looks stuck passes this on, so that churn hides no stall.
    Leave {
        draws_left: u8,
    },
    Rebind,
    UpdateKeys,
    /// Finish a room's stream, and join again a second after the gateway has answered.
    LeaveRoom,
    Blackout {
        event: usize,
    },
    /// A surge has begun, so the waits under way are too long.
    Hasten {
        event: usize,
    },
    /// The drain or the teardown has begun.
    Review,
    /// One of its session's rooms has an event.
    Hear,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Stage {
    Handshaking,
    /// It has its keys and opens streams.
    Connected,
    /// The gateway has sent HANDSHAKE_DONE.
    Confirmed,
    /// Confirmed, and in all its rooms.
    Serving,
    /// Accounted for: nothing more is owed to it or by it.
    Over,
}

pub struct Phone {
    world: &'static World,
    role: usize,
    part: &'static Part,
    gateway: usize,
    /// False for a connection that a failover dialled by itself, at a time that is not known here.
    is_dial_timed: bool,
    /// Its failover is dialling, from an address that must then stay. A real phone's socket would take that dial along.
    is_dialling_next: bool,
    /// Its gateway is draining, so it finishes its streams and starts nothing more.
    is_leaving: bool,
    stage: Stage,
    standing: drain::Standing,
    rng: Rng,
    /// When each source next sends or reopens, then, as the last entry, when the phone next reviews its debts.
    due: Box<[Micros]>,
    /// Apart from `streams`, so that a search touches one cache line.
    places: Vec<StreamAt>,
    streams: Vec<Stream>,
    /// Boxed because most phones send none.
    datagrams: Option<Box<DatagramCheck>>,
    /// Only with a session.
    bell: Option<Arc<rooms::Bell>>,
    source: Option<Lease>,
    started: Micros,
    /// When the gateway's first flight left it, at the latest.
    answered: Micros,
    moved: Option<Micros>,
}

impl Phone {
    pub fn new(world: &'static World, role: usize, started: Micros, source: Option<Lease>, rng: Rng) -> Self {
        let part = &world.roles[role].part;
        let sources = part.population.streams.len();
        world.live.fetch_add(1, SeqCst);
        world.undrained.fetch_add(1, SeqCst);
        world.shard_of(role).dialling.fetch_add(1, Relaxed);
        Self {
            world,
            role,
            part,
            gateway: part.gateway,
            is_dial_timed: true,
            is_dialling_next: false,
            is_leaving: false,
            stage: Stage::Handshaking,
            standing: drain::Standing::Playing,
            rng,
            due: vec![NEVER; sources + 1].into(),
            places: Vec::with_capacity(sources),
            streams: Vec::with_capacity(sources),
            datagrams: None,
            bell: None,
            source,
            started,
            answered: NEVER,
            moved: None,
        }
    }

    pub fn taken_up_by_failover(mut self, gateway: usize, is_dial_timed: bool) -> Self {
        (self.gateway, self.is_dial_timed) = (gateway, is_dial_timed);
        self
    }

    fn reads(&self) -> bool {
        self.part.population.reads
    }

    fn is_confirmed(&self) -> bool {
        matches!(self.stage, Stage::Confirmed | Stage::Serving)
    }

    fn target(&self) -> &'static Target {
        &self.world.targets[self.gateway]
    }

    fn attempt(&self) -> Attempt {
        Attempt { gateway: self.gateway, started: self.started }
    }

    fn dark(&self) -> Range<Micros> {
        self.world.roles[self.role].state.lock().dark.clone()
    }

    /// When its gateway was killed.
    fn orphaned(&self, connection: &Turn<'_>) -> Option<Micros> {
        match &self.world.balancer {
            Some(balancer) => {
                // What was on its way at a kill is heard after it.
                let late = connection.since_heard().as_micros() as Micros + SECOND + self.part.network.round_trip();
                balancer.orphaned(self.role, self.answered, connection.now().0.saturating_sub(late))
            }
            None => self.target().history.lock().killed_since(self.answered),
        }
    }

    fn find(&self, id: StreamId) -> Option<usize> {
        self.places.iter().position(|place| place.id == Some(id))
    }

    fn arm_timer(&self, connection: &mut Turn<'_>) {
        connection.set_timer(
            self.due.iter().copied().min().filter(|&at| at != NEVER).map(|at| Instant(at.saturating_sub(EARLY))),
        );
    }

    /// Counts a broken promise, or a clue to one, with what has lately happened to the connection.
    fn report(&self, connection: &Turn<'_>, group: Group, cause: String, detail: impl Display) {
        let (now, Part { number, population, .. }) = (connection.now().0, self.part);
        let ago = |at: Micros| to_secs(now.saturating_sub(at));
        let moved = self.moved.map(|at| format!(", moved {:.3} s ago", ago(at))).unwrap_or_default();
        let (name, gateway, dialled) = (&population.name, self.target().address, ago(self.started));
        let detail = format_args!("{name:?} phone {number} of {gateway}, dialled {dialled:.3} s ago{moved}: {detail}");
        self.world.stats(connection).fault(group, cause, now, detail);
    }

    fn count(&self, connection: &Turn<'_>, group: Group, what: &'static str) {
        self.world.stats(connection).count(group, what);
    }

    /// Enters service once it is confirmed and in all its rooms.
    fn advance(&mut self, connection: &Turn<'_>) {
        if self.stage != Stage::Confirmed || self.reads() && self.streams.iter().any(Stream::is_joining) {
            return;
        }
        self.stage = Stage::Serving;
        let mut history = self.target().history.lock();
        if history.killed_since(self.answered).is_some() {
            return;
        }
        history.in_service += 1;
        let kills = history.kills.len();
        drop(history);
        if let Some(matches) = &self.world.matches {
            return matches.lock().on_served(self.part, self.world.venue(self.gateway), connection.now().0);
        }
        let first_send = self.note_first_send();
        let mut state = self.world.roles[self.role].state.lock();
        state.failures = 0;
        if std::mem::replace(&mut state.recovered, kills) < kills {
            let back = Return { gateway: self.gateway, kill: kills - 1, first_send, at: connection.now().0 };
            self.world.stats(connection).returns.push(back);
        }
    }

    /// Keeps, beyond this address, when the role first sent after its gateway's latest restart. Returns that time.
    fn note_first_send(&self) -> Micros {
        let restarted = self.target().restarted.load(Relaxed);
        let first =
            self.world.addresses.as_ref().zip(self.source).and_then(|(all, own)| all.first_send(own, restarted));
        let mut state = self.world.roles[self.role].state.lock();
        if let Some(first) = first.filter(|_| state.first_send < restarted) {
            state.first_send = first.max(restarted);
        }
        state.first_send.max(restarted)
    }

    /// Ends the phone's part in the accounting.
    fn retire(&mut self) {
        match std::mem::replace(&mut self.stage, Stage::Over) {
            Stage::Over => return,
            Stage::Handshaking | Stage::Connected => _ = self.world.shard_of(self.role).dialling.fetch_sub(1, Relaxed),
            Stage::Confirmed => {}
            Stage::Serving => {
                let mut history = self.target().history.lock();
                history.in_service -= usize::from(history.killed_since(self.answered).is_none());
            }
        }
        self.places.clear();
        self.streams.clear();
        self.due.fill(NEVER);
        // A failover's address outlasts its connections.
        match &self.world.matches {
            Some(matches) => matches.lock().on_left(self.part, None),
            None => self.world.free_after_close(&mut self.source),
        }
        self.mark_drained();
        self.world.live.fetch_sub(1, SeqCst);
    }

    /// Retires, and has the next phone of this role dial at `next`. A failover sees to that itself.
    fn hand_over(&mut self, next: Micros) {
        self.note_first_send();
        self.retire();
        self.world.roles[self.role].state.lock().connection = None;
        if !self.world.setting.failover {
            self.world.shard_of(self.role).agenda.lock().push(next, Task::Connect { role: self.role });
        }
    }

    fn leave(&mut self, connection: &mut Turn<'_>, draws_left: u8) {
        let (now, workload) = (connection.now().0, self.world.workload);
        let cutoff = now.saturating_sub(SECOND + self.part.network.round_trip());
        let stuck = self.reads() && self.streams.iter().any(|stream| stream.looks_stuck(cutoff));
        if draws_left > 0 && (stuck || !self.is_confirmed()) {
            let another = Task::Replace { draws_left: draws_left - 1 };
            return self.world.shard_of(self.role).agenda.lock().push(now, another);
        }
        if !self.is_confirmed() {
            return;
        }
        let vanishes = self.rng.chance(workload.churn.vanish_share);
        self.count(connection, Group::Activity, if vanishes { "vanished" } else { "closed" });
        if vanishes {
            connection.rebind_silently(Some(VOID));
        }
        self.hand_over(now);
        connection.abort(0, "");
    }

    fn rebind(&mut self, connection: &mut Turn<'_>) {
        let world = self.world;
        self.note_first_send();
        let mut old = std::mem::replace(&mut self.source, world.lease_for(self.role));
        world.free(&mut old);
        world.darken(self.source, self.dark().end);
        failover::on_rebound(world, self.role, self.source);
        self.moved = Some(connection.now().0);
        let changes_socket = world.addresses.is_none();
        if changes_socket {
            connection.move_to((connection.partition() + 1) % world.shards.len());
        }
        if self.rng.chance(0.5) {
            self.count(connection, Group::Activity, "nat_rebinds");
            connection.rebind_silently(world.ip(self.source));
        } else {
            self.count(connection, Group::Activity, "migrations");
            connection.migrate(world.ip(self.source));
        }
    }

    fn had_cause_to_fail_over(&self, connection: &Turn<'_>) -> bool {
        let was_paused = self.target().history.lock().was_out_since(self.answered);
        self.world.setting.failover
            && (self.orphaned(connection).is_some() || was_paused || self.world.setting.expect_outages)
    }

    /// Decides whether the workload accounts for the end of a confirmed connection.
    fn judge_end(&self, connection: &Turn<'_>, error: &ConnectionError) {
        let now = connection.now().0;
        let silent = matches!(error, ConnectionError::Reset | ConnectionError::TimedOut);
        let was_given_up =
            matches!(error, ConnectionError::PeerFailed(error) if error.code == moorline::Code::NO_ERROR);
        // Keep-alives and backed-off probes can stretch a cut this long into an idle timeout.
        let is_long = |cut: &Range<Micros>| {
            cut.end - cut.start >= KEEP_ALIVE && self.started < cut.end && now < cut.end + HANG_LIMIT
        };
        let was_cut_long = is_long(&self.dark()) || self.target().history.lock().pauses.iter().any(is_long);
        let excuse = match self.orphaned(connection) {
            _ if failover::is_replacing(self.world, self.role) => {
                let outcome = if self.had_cause_to_fail_over(connection) { "replaced" } else { "replaced_needlessly" };
                return self.count(connection, Group::Failover, outcome);
            }
            Some(killed) if now > killed + HANG_LIMIT => {
                return self.report(connection, Group::Hung, "after_kill".into(), error);
            }
            Some(_) if silent => "after_kill",
            None if (silent || was_given_up) && was_cut_long => "after_long_outage",
            _ if self.world.setting.expect_outages && could_be_an_outage(error) => "after_outside_outage",
            _ => return self.report(connection, Group::UnexpectedClose, cause(error), error),
        };
        self.world.stats(connection).count(Group::ExpectedEnd, format!("{}_{excuse}", cause(error)));
    }
}

impl Handler for Phone {
    fn on_established(&mut self, connection: &mut Turn<'_>) {
        self.stage = Stage::Connected;
        self.answered = connection.now().0.saturating_sub(self.part.network.delay());
        if self.is_dial_timed {
            self.attempt().established(self.world, connection);
        }
        if self.world.setting.rooms {
            self.resume_rooms(connection);
        } else if self.world.setting.failover && self.part.population.plays_matches() {
            connection.set_keep_alive(Some(failover::match_keep_alive(self.part))).expect("it is in range");
        }
        connection.set_watch(self.world.setting.watch.filter(|_| self.part.population.plays_matches()));
        self.start_sources(connection);
        self.arm_timer(connection);
    }

    fn on_path_changed(&mut self, connection: &mut Turn<'_>, route: moorline::Route) {
        if route.network().is_some() || route.is_tcp() != self.part.is_on_tcp {
            self.count(connection, Group::Activity, "route_changes");
        }
    }

    fn on_confirmed(&mut self, connection: &mut Turn<'_>) {
        if self.stage == Stage::Connected {
            self.stage = Stage::Confirmed;
            self.world.shard_of(self.role).dialling.fetch_sub(1, Relaxed);
            self.attempt().confirmed(self.world, connection);
            self.advance(connection);
            self.review(connection);
        }
    }

    fn on_silent(&mut self, connection: &mut Turn<'_>) {
        if self.world.setting.failover {
            self.is_dialling_next = true;
            self.count(connection, Group::Failover, "silences");
        }
    }

    fn on_heard(&mut self, _: &mut Turn<'_>) {
        self.is_dialling_next = self.is_leaving && self.world.setting.failover;
    }

    /// The gateway closes the connection once these have been answered, and the phone then dials again.
    fn on_draining(&mut self, connection: &mut Turn<'_>) {
        self.count(connection, Group::Activity, "drain_notices");
        (self.is_leaving, self.is_dialling_next) = (true, self.world.setting.failover);
        self.finish_streams(connection, |stream| stream.seat.is_none());
    }

    fn on_data(&mut self, connection: &mut Turn<'_>, stream: StreamId, data: &[u8], fin: bool) -> usize {
        match self.find(stream) {
            Some(_) if !self.reads() => return 0,
            Some(index) => self.read(connection, index, data, fin),
            None => {}
        }
        data.len()
    }

    fn on_datagram(&mut self, connection: &mut Turn<'_>, data: &[u8]) {
        self.read_datagram(connection, data);
    }

    fn on_read_failed(&mut self, connection: &mut Turn<'_>, stream: StreamId, error: ReadError) {
        if let (Some(index), ReadError::Reset(code)) = (self.find(stream), error) {
            self.end_stream(connection, index, End::Reset(code));
        }
    }

    fn on_send_ended(&mut self, connection: &mut Turn<'_>, stream: StreamId, outcome: Result<(), SendError>) {
        // Once the phone has said everything, only the gateway's half of the stream matters.
        let Err(SendError::Stopped(code)) = outcome else { return };
        if let Some(index) = self.find(stream).filter(|&index| !self.streams[index].sent_fin()) {
            self.end_stream(connection, index, End::Reset(code));
        }
    }

    fn on_writable(&mut self, connection: &mut Turn<'_>, stream: StreamId) {
        if let Some(index) = self.find(stream) {
            self.write(connection, index);
        }
    }

    fn on_streams_available(&mut self, connection: &mut Turn<'_>, _: Direction) {
        for index in 0..self.places.len() {
            if self.places[index].id.is_none() {
                self.write(connection, index);
            }
        }
    }

    fn on_timer(&mut self, connection: &mut Turn<'_>) {
        self.send_what_is_due(connection);
        if self.due.last().is_some_and(|&review| review <= connection.now().0 + EARLY) {
            self.review(connection);
        }
        self.arm_timer(connection);
    }

    fn on_message(&mut self, connection: &mut Turn<'_>, message: Box<dyn Any + Send>) {
        let Some(&order) = message.downcast_ref::<Order>() else { return };
        match order {
            _ if self.stage == Stage::Over => {}
            Order::Leave { draws_left } => self.leave(connection, draws_left),
            Order::Rebind if self.is_confirmed() && !self.is_dialling_next => self.rebind(connection),
            Order::UpdateKeys if self.is_confirmed() => {
                self.count(connection, Group::Activity, "key_updates");
                connection.update_keys();
                connection.ping();
            }
            Order::LeaveRoom => self.leave_room(connection),
            Order::Rebind | Order::UpdateKeys => {}
            Order::Blackout { .. } => self.world.darken(self.source, self.dark().end),
            Order::Hasten { event } => self.hasten(connection, self.world.workload.events[event].factor),
            Order::Hear => self.hear_rooms(connection),
            Order::Review => self.review(connection),
        }
    }

    fn on_closed(&mut self, connection: &mut Turn<'_>, error: &ConnectionError) {
        match self.stage {
            Stage::Over => return,
            _ if *error == ConnectionError::EndpointStopped => return self.retire(),
            Stage::Confirmed | Stage::Serving => self.judge_end(connection, error),
            Stage::Handshaking | Stage::Connected => {
                self.attempt().failed(self.world, connection, error, self.dark().end)
            }
        }
        if let Some(matches) = &self.world.matches {
            let heard = connection.now().0.saturating_sub(connection.since_heard().as_micros() as Micros);
            matches.lock().on_left(self.part, Some((failover::Loss::Gateway, heard)));
        }
        if self.world.setting.rooms {
            self.keep_rooms();
        }
        // A random wait of up to 1 s, doubling to 4 s with each failure.
        let mut state = self.world.roles[self.role].state.lock();
        let wait = self.rng.below(SECOND << state.failures.min(2));
        state.failures += 1;
        drop(state);
        self.hand_over(connection.now().0 + wait);
    }
}

/// A handler is dropped without `on_closed` if its dial is not made.
impl Drop for Phone {
    fn drop(&mut self) {
        self.retire();
    }
}
