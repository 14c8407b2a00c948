//! One connection's login, requests and seats.

mod arrivals;
mod kept;
mod rate;
mod room_limit;
mod saved;
mod seated;
mod settling;

use super::alone::LOGIN_WITHIN;
use super::reply::{Calls, Pending};
use super::{Refusal, RequestId, Shared, Terms};
use crate::wire::{
    self, Broken, CODE_AGAIN, CODE_BROKEN, CODE_LATER, Cause, DOWN_BODY_MAX, Down, Join, PLAYER_MAX, Up,
};
use bytes::Bytes;
use moorline::{SendError, StreamId, Turn};
use rate::Rate;
use room_limit::{RoomLimit, Space};
use seated::{Contest, Outcome, Seated};
use smallvec::SmallVec;

const REASON_MAX: usize = 1024;
/// A contest that is forgotten costs its join another round trip.
const CONTESTS_MAX: usize = 64;

#[derive(Default)]
enum Login {
    #[default]
    Awaited,
    Denied,
    Passed {
        instance: u64,
        player: Bytes,
    },
}

/// A stream keeps its role until its sending half has ended.
enum Role {
    /// Its first frame is not whole, or waits for the login.
    Opening,
    /// In these three, its first frame stays unread until the application has replied.
    Login(Pending<Bytes>),
    Join {
        pending: Pending<Terms>,
        room: u64,
        /// The seat that it may replace.
        replaces: u64,
    },
    Request(Pending<Bytes>),
    Seated(Seated),
    /// It has been finished or reset.
    Done,
}

/// What a stream's first frame has come to.
enum Step {
    Wait,
    Become(Role),
    Answer(Vec<u8>),
    TryAgain,
}

impl Step {
    fn answer(frame: Down<'_>) -> Self {
        Self::Answer(encoded(frame))
    }

    fn end(cause: Cause, reason: &str) -> Self {
        Self::Answer(end_frame(cause, reason))
    }

    fn refuse(refusal: Refusal) -> Self {
        match refusal {
            Refusal::Denied(reason) => Self::end(Cause::Denied, &reason),
            Refusal::TryAgain => Self::TryAgain,
        }
    }
}

fn encoded(frame: Down<'_>) -> Vec<u8> {
    let mut bytes = Vec::new();
    frame.put(&mut bytes);
    bytes
}

fn end_frame(cause: Cause, reason: &str) -> Vec<u8> {
    encoded(Down::End { cause, reason: &reason.as_bytes()[..reason.floor_char_boundary(REASON_MAX)] })
}

#[derive(Default)]
pub(super) struct Session {
    streams: SmallVec<[(StreamId, Role); 2]>,
    login: Login,
    calls: Calls,
    joins: Rate,
    room_limit: RoomLimit,
    /// For all of its rooms, so that joining again earns nothing.
    published: Rate,
    /// Those of [`Seated::contest`] whose streams are gone, the oldest first.
    contests: Vec<Contest>,
    kept: Vec<kept::Kept>,
    /// From the end of a lone gateway's drain on.
    unsettled: Option<Box<settling::Unsettled>>,
}

impl Session {
    pub fn has(&self, stream: StreamId) -> bool {
        self.streams.iter().any(|entry| entry.0 == stream)
    }

    pub fn add(&mut self, stream: StreamId) {
        self.streams.push((stream, Role::Opening));
    }

    fn roles(&self) -> impl Iterator<Item = &Role> {
        self.streams.iter().map(|entry| &entry.1)
    }

    fn at(&self, stream: StreamId) -> usize {
        self.streams.iter().position(|entry| entry.0 == stream).expect("the sorter has asked")
    }

    /// Once the login has had its answer: the player, unless it was denied.
    pub fn login_outcome(&self) -> Option<Option<&Bytes>> {
        match &self.login {
            Login::Awaited => None,
            Login::Denied => Some(None),
            Login::Passed { player, .. } => Some(Some(player)),
        }
    }

    pub fn awaits_reply(&self) -> bool {
        self.roles().any(|role| matches!(role, Role::Login(_) | Role::Join { .. } | Role::Request(_)))
    }

    pub fn prefetch(&self) {
        let start = std::ptr::from_ref(&self.streams).cast::<u8>();
        [0, 64].into_iter().for_each(|at| branches::prefetch_read_data::<u8, 0>(start.wrapping_add(at)));
    }

    pub fn on_data(&mut self, shared: &Shared, turn: &mut Turn<'_>, stream: StreamId, data: &[u8], fin: bool) -> usize {
        let mut unread = data;
        match self.read(shared, turn, stream, &mut unread, fin) {
            Ok(()) => data.len() - unread.len(),
            Err(Broken(reason)) => {
                turn.abort(CODE_BROKEN, reason);
                let at = self.at(stream);
                self.streams[at].1 = Role::Done;
                data.len()
            }
        }
    }

    /// Takes what it can from the front of `unread`.
    fn read(
        &mut self,
        shared: &Shared,
        turn: &mut Turn<'_>,
        stream: StreamId,
        unread: &mut &[u8],
        fin: bool,
    ) -> Result<(), Broken> {
        let at = self.at(stream);
        loop {
            let mut rest = *unread;
            let frame = match &self.streams[at].1 {
                Role::Done => break,
                Role::Seated(seated) if seated.is_finished() => break,
                Role::Seated(seated) if seated.is_leaving() && unread.is_empty() => break,
                _ => Up::take(&mut rest)?,
            };
            let Some(frame) = frame else {
                if fin {
                    self.try_again(turn, stream);
                    break;
                }
                wire::frame_len(unread).into_iter().for_each(|len| turn.reserve_window(stream, len as usize));
                return Ok(());
            };
            if let (Role::Seated(seated), Login::Passed { player, .. }) = (&mut self.streams[at].1, &self.login) {
                match seated.on_frame(shared, turn, player, &mut self.published, frame)? {
                    Outcome::Taken => seated.on_taken(std::mem::replace(unread, rest).len() - rest.len()),
                    Outcome::Waits => {
                        seated.on_left_unread(turn, unread.len());
                        return Ok(());
                    }
                    Outcome::Expired => self.try_again(turn, stream),
                }
                continue;
            }
            let room = if let Up::Join(join) = &frame { Some(join.room) } else { None };
            let step = self.on_first_frame(shared, turn, at, frame)?;
            if matches!(step, Step::Become(Role::Seated(_)) | Step::Answer(_)) {
                self.kept.retain(|kept| Some(kept.room) != room);
                self.kept.shrink_to(2 * self.kept.len());
            }
            match step {
                Step::Wait => return Ok(()),
                Step::Become(role) => {
                    if matches!(role, Role::Seated(_)) {
                        *unread = rest;
                    }
                    self.streams[at].1 = role;
                }
                Step::Answer(answer) => {
                    self.streams[at].1 = Role::Done;
                    // A stream that has failed is forgotten in `on_send_ended`.
                    _ = turn.post_bytes(stream, answer.into()).and_then(|()| turn.finish(stream));
                }
                Step::TryAgain => {
                    self.streams[at].1 = Role::Done;
                    turn.reset(stream, CODE_LATER);
                    turn.stop(stream, CODE_LATER);
                }
            }
        }
        *unread = &[];
        Ok(())
    }

    fn on_first_frame(
        &mut self,
        shared: &Shared,
        turn: &mut Turn<'_>,
        at: usize,
        frame: Up<'_>,
    ) -> Result<Step, Broken> {
        let (stream, role) = (self.streams[at].0, &self.streams[at].1);
        Ok(match (role, frame) {
            // No answer could leave, and the phone asks again elsewhere.
            (Role::Opening, _) if turn.is_closing() || turn.is_move_unanswered() => Step::Wait,
            (Role::Opening, frame) => self.ask(shared, turn, frame)?,
            (Role::Login(pending), Up::Hello { instance, .. }) => match shared.queue.poll(pending, turn, stream) {
                Some(answer) => self.on_login_reply(turn, instance, answer),
                None => Step::Wait,
            },
            (Role::Join { pending, replaces, .. }, Up::Join(join)) => match shared.queue.poll(pending, turn, stream) {
                Some(Ok(terms)) => self.seat(turn, stream, (&join, *replaces), Ok(terms)),
                // An earlier JOIN may have a seat, which only the log can end.
                Some(Err(Refusal::Denied(reason))) if !join.is_first || join.attempt != join.first_attempt() => {
                    self.seat(turn, stream, (&join, *replaces), Err(end_frame(Cause::Denied, &reason)))
                }
                Some(Err(refusal)) => Step::refuse(refusal),
                None => Step::Wait,
            },
            (Role::Request(pending), _) => match pending.poll(turn, stream) {
                Some(Ok(answer)) if answer.len() > DOWN_BODY_MAX => Step::end(Cause::Full, "the answer is over 1 MiB"),
                Some(Ok(answer)) => Step::answer(Down::Answer(&answer)),
                Some(Err(refusal)) => Step::refuse(refusal),
                None => Step::Wait,
            },
            _ => unreachable!("unread bytes do not change"),
        })
    }

    /// Puts a stream's first frame to the application.
    fn ask(
        &mut self,
        Shared { hooks, limits, calls, queue, is_alone, .. }: &Shared,
        turn: &mut Turn<'_>,
        frame: Up<'_>,
    ) -> Result<Step, Broken> {
        let is_logging_in = self.roles().any(|role| matches!(role, Role::Login(_)));
        let (is_busy, calls) = (self.calls.count() >= limits.calls, [&self.calls, calls]);
        let now = turn.now();
        let is_queued = |role: &Role| match role {
            Role::Login(Pending { asked_at, .. }) | Role::Join { pending: Pending { asked_at, .. }, .. } => {
                queue.moves_towards(*asked_at, now)
            }
            _ => false,
        };
        Ok(match (frame, &self.login) {
            (Up::Publish { .. } | Up::Ask | Up::Leave, _) => return Err(Broken("a stream has no first frame")),
            // A browser does not show its page a drain's notice.
            (Up::OtherVersion(wire::PROBE), _) if turn.draining().is_some() => Step::end(Cause::Left, ""),
            (Up::OtherVersion(wire::PROBE), _) if self.roles().any(is_queued) => {
                if *is_alone && is_logging_in {
                    turn.set_timer(Some(now + LOGIN_WITHIN));
                }
                Step::end(Cause::Full, "")
            }
            (Up::OtherVersion(_), _) => Step::end(Cause::Version, "this gateway speaks version 1"),
            (Up::Hello { .. }, login) if is_logging_in || !matches!(login, Login::Awaited) => {
                return Err(Broken("a connection has one login"));
            }
            (Up::Join(_) | Up::Request { .. }, Login::Awaited | Login::Denied) => Step::Wait,
            _ if is_busy => Step::TryAgain,
            (Up::Hello { token, .. }, _) => {
                Step::Become(Role::Login(Pending::ask(calls, now, |reply| hooks.on_login(token, reply))))
            }
            (Up::Join(join), Login::Passed { player, .. }) => {
                let roles = self.streams.iter().map(|entry| &entry.1);
                let space = self.room_limit.judge(turn.now(), roles, join.room, limits.rooms);
                let burst = (limits.rooms as u64).saturating_mul(2);
                if space == Space::Full {
                    Step::end(Cause::Full, &format!("a connection may be in {} rooms", limits.rooms))
                } else if space == Space::Unsure || !self.joins.allows(turn.now(), limits.joins_per_second, burst) {
                    Step::TryAgain
                } else {
                    self.joins.charge(turn.now(), limits.joins_per_second, 1);
                    let pending = Pending::ask(calls, now, |reply| hooks.on_join(player, join.room, reply));
                    Step::Become(Role::Join { pending, room: join.room, replaces: self.contested_seat(&join) })
                }
            }
            (Up::Request { number, body }, &Login::Passed { instance, ref player }) => {
                let ask = |reply| hooks.on_request(player, RequestId { instance, number }, body, reply);
                Step::Become(Role::Request(Pending::ask(calls, now, ask)))
            }
        })
    }

    /// A JOIN that is read after the log has named another session's seat shows that this phone was alive since that began.
    fn contested_seat(&self, join: &Join) -> u64 {
        let open =
            self.roles().filter_map(|role| if let Role::Seated(seated) = role { seated.contest() } else { None });
        let is_repeated = |it: &Contest| (it.room, it.membership) == (join.room, join.attempt >> wire::TRY_BITS);
        self.contests.iter().copied().chain(open).filter(is_repeated).last().map_or(0, |it| it.number)
    }

    fn note_contest(&mut self, seated: &Seated) {
        // A phone that names no membership has used its contest up by entering.
        self.contests.retain(|it| it.room != seated.room() || !seated.is_welcomed());
        self.contests.extend(seated.contest());
        self.contests.drain(..self.contests.len().saturating_sub(CONTESTS_MAX));
    }

    fn on_login_reply(&mut self, turn: &mut Turn<'_>, instance: u64, answer: Result<Bytes, Refusal>) -> Step {
        let player = match answer {
            // A slice would keep the whole token for as long as the connection lasts.
            Ok(player) if (1..=PLAYER_MAX).contains(&player.len()) => Bytes::copy_from_slice(&player),
            Ok(player) => {
                tracing::error!("a login named a player in {} bytes, and a name has 1 to {PLAYER_MAX}", player.len());
                return self.on_login_reply(
                    turn,
                    instance,
                    Err(Refusal::denied("the server gave a bad player's name")),
                );
            }
            Err(Refusal::TryAgain) => return Step::TryAgain,
            Err(denial) => {
                self.login = Login::Denied;
                return Step::refuse(denial);
            }
        };
        self.login = Login::Passed { instance, player };
        let waiting = self.streams.iter().filter(|entry| matches!(entry.1, Role::Opening));
        waiting.for_each(|entry| turn.offer_again(entry.0));
        Step::answer(Down::Hello)
    }

    fn seat(&self, turn: &mut Turn<'_>, stream: StreamId, join: (&Join, u64), terms: Result<Terms, Vec<u8>>) -> Step {
        let Login::Passed { instance, player } = &self.login else { unreachable!("a join waits for the login") };
        let mut seated = Seated::take(turn, stream, player, *instance, join, terms);
        seated.iter_mut().filter(|_| self.unsettled.is_some()).for_each(Seated::finish_at_welcome);
        seated.map_or(Step::TryAgain, |seated| Step::Become(Role::Seated(seated)))
    }

    /// A phone resets its half once it has heard a verdict. The other half is left to show that by its ACK.
    pub fn on_read_failed(&mut self, turn: &mut Turn<'_>, stream: StreamId) {
        if !matches!(&self.streams[self.at(stream)].1, Role::Seated(seated) if seated.has_verdict()) {
            self.try_again(turn, stream);
        }
    }

    /// Ends both halves of a stream, which has the phone try again on another.
    pub fn try_again(&mut self, turn: &mut Turn<'_>, stream: StreamId) {
        let at = self.at(stream);
        match std::mem::replace(&mut self.streams[at].1, Role::Done) {
            // Its answer may still be read.
            Role::Done => return,
            Role::Seated(seated) => {
                self.note_contest(&seated);
                seated.reset();
            }
            _ => {}
        }
        turn.reset(stream, CODE_AGAIN);
        turn.stop(stream, CODE_AGAIN);
    }

    pub fn on_send_ended(&mut self, turn: &mut Turn<'_>, stream: StreamId, outcome: Result<(), SendError>) {
        let at = self.at(stream);
        let (_, role) = self.streams.remove(at);
        if let Role::Seated(seated) = &role {
            self.note_contest(seated);
            outcome.iter().for_each(|()| self.note_delivered(turn, seated));
            if let (Ok(()), Login::Passed { instance, player }) = (&outcome, &self.login) {
                seated.on_delivered(player, *instance);
            }
        }
        if self.streams.len() <= self.streams.inline_size() {
            self.streams.shrink_to_fit();
        }
        if outcome.is_ok() {
            // A browser gives up both halves at a stop, with the answer that its page has yet to read.
            turn.set_lasting(stream, true);
            turn.discard(stream);
        } else {
            turn.stop(stream, CODE_AGAIN);
        }
        // To its phones a gateway that cannot reach its cluster looks healthy, so it must tell them to dial another.
        // A room that still works is worth more than that search, since no side may have a majority.
        let works = |(_, role): &(_, Role)| matches!(role, Role::Seated(seated) if seated.is_welcomed());
        if matches!(role, Role::Seated(seated) if seated.is_cut_off()) && !self.streams.iter().any(works) {
            turn.abort(CODE_AGAIN, "this gateway is cut off from its cluster");
        }
    }
}
