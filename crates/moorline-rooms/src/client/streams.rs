//! The streams that a session has on one connection: its login, its rooms and its requests.

use super::backoff::{Backoff, LASTING};
use super::patience::{Patience, Step};
use super::room::Slot;
use super::shared::Shared;
use crate::phone::{Assembler, End, Member};
use crate::wire::{Broken, CODE_AGAIN, CODE_BROKEN, CODE_LATER, Cause, Down, MARK, MESSAGE_MAX, PROBE, Up};
use bytes::Bytes;
use moorline_core::{ConnectionError, FailoverRef, Instant, Micros, StreamId, Turn};
use smallvec::SmallVec;
use std::sync::Arc;
use std::task::Waker;

/// So that requests leave streams for the rooms and for the application.
const REQUESTS_UNDER_WAY_MAX: usize = 32;
const STALL_DOUBLINGS_MAX: u32 = 4;

enum LoginStage {
    AwaitsToken,
    AwaitsStream(Vec<u8>),
    AwaitsAnswer(StreamId, Assembler),
    Passed,
}

struct RoomStream {
    slot: Arc<Slot>,
    stream: Option<StreamId>,
    backoff: Backoff,
    /// Since when the gateway has owed an answer, and sent nothing.
    owed_since: Option<Instant>,
    /// Bytes were left unread, since the inbox was full.
    is_paused: bool,
}

struct RequestStream {
    number: u64,
    stream: Option<StreamId>,
    input: Assembler,
    backoff: Backoff,
}

pub(super) struct Streams {
    shared: Arc<Shared>,
    driver: Waker,
    login: LoginStage,
    /// Since when the login has been owed.
    began: Instant,
    patience: Patience,
    probe: Option<(StreamId, Assembler)>,
    /// When a room was first answered, or nothing was owed. It is never, once that has ended the back-off.
    served_at: Option<Instant>,
    rooms: Vec<RoomStream>,
    requests: Vec<RequestStream>,
    /// Those whose sending half has yet to report its end, which is not for the application to hear.
    sending: Vec<StreamId>,
    is_silent: bool,
    has_sent: bool,
}

impl Streams {
    pub fn new(shared: Arc<Shared>, driver: Waker, now: Instant) -> Self {
        Self {
            shared,
            driver,
            login: LoginStage::AwaitsToken,
            began: now,
            patience: Patience::default(),
            probe: None,
            served_at: None,
            rooms: Vec::new(),
            requests: Vec::new(),
            sending: Vec::new(),
            is_silent: false,
            has_sent: false,
        }
    }

    pub fn has(&self, stream: StreamId) -> bool {
        self.rooms.iter().any(|room| room.stream == Some(stream))
            || self.requests.iter().any(|request| request.stream == Some(stream))
            || matches!(self.login, LoginStage::AwaitsAnswer(login, _) if login == stream)
            || self.probe.as_ref().is_some_and(|probe| probe.0 == stream)
            || self.sending.contains(&stream)
    }

    /// Whether a room's stream has taken bytes since this was last asked.
    pub fn take_has_sent(&mut self) -> bool {
        std::mem::take(&mut self.has_sent)
    }

    pub fn set_token(&mut self, token: &[u8]) -> Result<(), End> {
        if token.len() > MESSAGE_MAX {
            return Err(End::Full(format!("a token is at most {MESSAGE_MAX} bytes")));
        }
        let mut hello = MARK.to_vec();
        Up::Hello { instance: self.shared.instance, token }.put(&mut hello);
        self.login = LoginStage::AwaitsStream(hello);
        Ok(())
    }

    pub fn set_silent(&mut self, now: Instant, is_silent: bool) {
        self.is_silent = is_silent;
        self.patience.restart(now);
        self.rooms.iter().for_each(|room| room.slot.drive(|member| member.set_silent(is_silent)));
    }

    /// The connection has ended.
    pub fn detach(&mut self) {
        for room in self.rooms.drain(..) {
            room.slot.set_driver(None);
            room.slot.drive(Member::detach);
        }
    }

    /// Opens, sends and ends whatever is due, and returns when it is next needed.
    pub fn pump(&mut self, turn: &mut Turn<'_>, mut open: impl FnMut(&mut Turn<'_>) -> Option<StreamId>) -> Instant {
        let mut deadline = Instant::NEVER;
        if !turn.is_closing() {
            self.take_up_new_work(turn);
            let mut open =
                |turn: &mut Turn<'_>, sending: &mut Vec<StreamId>| open(turn).inspect(|&it| sending.push(it));
            if let LoginStage::AwaitsStream(hello) = &self.login
                && let Some(stream) = open(turn, &mut self.sending)
            {
                // A stream that refuses these has failed, and says so.
                _ = (turn.post(stream, hello), turn.finish(stream));
                self.login = LoginStage::AwaitsAnswer(stream, Assembler::default());
            }
            if matches!(self.login, LoginStage::AwaitsAnswer(..) | LoginStage::Passed) {
                deadline = self.pump_rooms(turn, &mut open).min(self.pump_requests(turn, &mut open));
            }
            deadline = deadline.min(self.leave_if_stalled(turn, &mut open)).min(self.end_backoff(turn.now()));
        }
        self.shared.settle(turn.now());
        let (has_ended, is_aborted, close_deadline) =
            self.shared.read(|state| (state.end.is_some(), state.is_aborted, state.close_deadline));
        match (has_ended, is_aborted) {
            (false, _) => return deadline.min(close_deadline.unwrap_or(Instant::NEVER)),
            (true, false) => turn.close(CODE_AGAIN, ""),
            (true, true) => turn.abort(CODE_AGAIN, ""),
        }
        Instant::NEVER
    }

    fn take_up_new_work(&mut self, turn: &mut Turn<'_>) {
        let (known, mut cancelled) = (self.rooms.len(), SmallVec::<[StreamId; 2]>::new());
        self.shared.read(|state| {
            for slot in &state.rooms {
                if !self.rooms.iter().any(|room| Arc::ptr_eq(&room.slot, slot)) {
                    let (slot, backoff) = (slot.clone(), Backoff::default());
                    self.rooms.push(RoomStream { slot, stream: None, backoff, owed_since: None, is_paused: false });
                }
            }
            let is_open = |number: &u64| state.requests.get(number).is_some_and(|request| request.outcome.is_none());
            cancelled.extend(self.requests.extract_if(.., |it| !is_open(&it.number)).filter_map(|it| it.stream));
            let newest = self.requests.last().map_or(0, |request| request.number);
            let waiting = state.requests.range(newest + 1..).map(|(&number, _)| number).filter(is_open);
            let new = waiting.take(REQUESTS_UNDER_WAY_MAX - self.requests.len());
            self.requests.extend(new.map(|number| RequestStream {
                number,
                stream: None,
                input: Assembler::default(),
                backoff: Backoff::default(),
            }));
        });
        self.rooms[known..].iter().for_each(|room| room.slot.set_driver(Some(self.driver.clone())));
        cancelled.into_iter().for_each(|stream| abandon(turn, stream, CODE_AGAIN));
    }

    fn pump_rooms(
        &mut self,
        turn: &mut Turn<'_>,
        open: &mut impl FnMut(&mut Turn<'_>, &mut Vec<StreamId>) -> Option<StreamId>,
    ) -> Instant {
        let (now, mut deadline, mut at) = (turn.now(), Instant::NEVER, 0);
        while at < self.rooms.len() {
            let (earlier, [room, ..]) = self.rooms.split_at_mut(at) else { break };
            if self.is_silent
                && let Some(stream) = room.stream
            {
                let (span, expires) = room.slot.read(|it| (it.resumes_after_silence(), it.stream_expires()));
                match span.map_or(expires, |span| expires.min(now - turn.since_heard() + span)) {
                    due if due <= now => room.give_up(turn, stream),
                    due => deadline = deadline.min(due),
                }
            }
            let (number, wants_stream, end) = room.slot.read(|it| (it.room(), it.wants_stream(), it.ended().cloned()));
            if let Some(end) = end {
                room.stream.into_iter().for_each(|stream| release(turn, stream, &end));
                self.rooms.remove(at).slot.set_driver(None);
                continue;
            }
            at += 1;
            // It waits for a member that is still leaving, if its join would pass the limit or fence that one.
            let is_same = |other: &RoomStream| other.slot.read(Member::room) == number;
            if wants_stream && (earlier.len() >= self.shared.config.rooms_max || earlier.iter().any(is_same)) {
                continue;
            }
            if wants_stream && now < room.backoff.next_try {
                deadline = deadline.min(room.backoff.next_try);
            } else if wants_stream && let Some(stream) = open(turn, &mut self.sending) {
                turn.set_lasting(stream, true);
                let join = self.shared.update(|state| state.next_join());
                (room.stream, room.backoff.next_try) = (Some(stream), now);
                room.slot.drive(|member| {
                    member.attach(join);
                    member.set_silent(self.is_silent);
                });
            } else if wants_stream {
                // The application has every stream, so the gateway has not been asked.
                room.owed_since = None;
            }
            deadline = deadline.min(room.send(turn, &mut self.has_sent));
        }
        deadline
    }

    fn pump_requests(
        &mut self,
        turn: &mut Turn<'_>,
        open: &mut impl FnMut(&mut Turn<'_>, &mut Vec<StreamId>) -> Option<StreamId>,
    ) -> Instant {
        let mut deadline = Instant::NEVER;
        for request in self.requests.iter_mut().filter(|request| request.stream.is_none()) {
            let bytes = self.shared.read(|state| Some(state.requests.get(&request.number)?.bytes.clone()));
            if turn.now() < request.backoff.next_try {
                deadline = deadline.min(request.backoff.next_try);
            } else if let Some(bytes) = bytes.filter(|bytes| !bytes.is_empty())
                && let Some(stream) = open(turn, &mut self.sending)
            {
                _ = (turn.post_bytes(stream, bytes), turn.finish(stream));
                (request.stream, request.input) = (Some(stream), Assembler::default());
                request.backoff.next_try = turn.now();
            }
        }
        deadline
    }

    fn leave_if_stalled(
        &mut self,
        turn: &mut Turn<'_>,
        open: &mut impl FnMut(&mut Turn<'_>, &mut Vec<StreamId>) -> Option<StreamId>,
    ) -> Instant {
        let now = turn.now();
        let login = Some(self.began).filter(|_| !matches!(self.login, LoginStage::Passed));
        let Some(owed_since) = self.rooms.iter().filter_map(|room| room.owed_since).chain(login).min() else {
            self.shared.update(|state| state.stalls = 0);
            self.served_at.get_or_insert(now);
            return Instant::NEVER;
        };
        if self.is_silent {
            self.patience.restart(now);
        }
        let doublings = self.shared.read(|state| state.stalls).min(STALL_DOUBLINGS_MAX);
        match self.patience.poll(now, owed_since, (self.shared.config.patience.as_micros() as Micros) << doublings) {
            Step::Wait(deadline) => deadline,
            Step::Probe(deadline) => {
                if self.probe.is_none()
                    && let Some(stream) = open(turn, &mut self.sending)
                {
                    let mut probe = MARK.to_vec();
                    Up::OtherVersion(PROBE).put(&mut probe);
                    _ = (turn.post(stream, &probe), turn.finish(stream));
                    self.probe = Some((stream, Assembler::default()));
                }
                deadline
            }
            Step::Leave => {
                self.shared.update(|state| state.stalls += 1);
                leave(turn, "the gateway has left a login, a join or a message unanswered");
                Instant::NEVER
            }
        }
    }

    /// A gateway that has served the session for a while was no failed dial, whatever ends it.
    fn end_backoff(&mut self, now: Instant) -> Instant {
        let due = self.served_at.map_or(Instant::NEVER, |served_at| served_at + LASTING);
        if now < due {
            return due;
        }
        self.served_at = Some(Instant::NEVER);
        self.shared.read(|state| state.failover.clone()).iter().for_each(FailoverRef::end_backoff);
        Instant::NEVER
    }

    pub fn on_data(&mut self, turn: &mut Turn<'_>, stream: StreamId, data: &[u8], fin: bool) -> usize {
        if let Some(room) = self.rooms.iter_mut().find(|room| room.stream == Some(stream)) {
            let (taken, has_ended) = room.slot.drive(|member| (member.receive(data), member.ended().is_some()));
            (room.is_paused, room.owed_since) = (taken < data.len(), None);
            if taken > 0 {
                self.patience.restart(turn.now());
                self.served_at.get_or_insert(turn.now());
            }
            if fin && taken == data.len() && !has_ended {
                self.on_failed(turn, stream, None);
            }
            return taken;
        }
        if let Some((_, input)) = self.probe.as_mut().filter(|probe| probe.0 == stream) {
            let is_queued = input.take(&mut &data[..], |frame| matches!(frame, Down::End { cause: Cause::Full, .. }));
            if is_queued == Ok(Some(true)) {
                self.patience.restart(turn.now());
            }
            if is_queued != Ok(None) || fin {
                turn.discard(stream);
                self.probe = None;
            }
            return data.len();
        }
        let (input, number) = match (&mut self.login, self.requests.iter_mut().find(|it| it.stream == Some(stream))) {
            (_, Some(request)) => (&mut request.input, Some(request.number)),
            (LoginStage::AwaitsAnswer(login, input), _) if *login == stream => (input, None),
            _ => return data.len(),
        };
        let outcome = input.take(&mut &data[..], |frame| match (frame, number) {
            (Down::Hello, None) => Ok(Bytes::new()),
            (Down::Answer(answer), Some(_)) => Ok(Bytes::copy_from_slice(answer)),
            (Down::End { cause, reason }, _) => Err(End::of(cause, reason)),
            _ => Err(Broken("a frame is out of place").into()),
        });
        match (outcome.unwrap_or_else(|broken| Some(Err(broken.into()))), number) {
            (None, _) if fin => self.on_failed(turn, stream, None),
            (None, _) => {}
            (Some(outcome), Some(number)) => {
                turn.discard(stream);
                self.requests.retain(|request| request.number != number);
                self.shared.answer(number, outcome);
            }
            (Some(Ok(_)), None) => {
                turn.discard(stream);
                self.login = LoginStage::Passed;
                self.patience.restart(turn.now());
                self.shared.publish(|state| (state.is_logged_in, state.last_failure) = (true, None));
            }
            (Some(Err(End::Denied(reason))), None) => self.shared.finish(End::LoginDenied(reason), true),
            (Some(Err(end)), None) => self.shared.finish(end, true),
        }
        data.len()
    }

    /// The stream was reset with `code`, or has ended before its last frame.
    pub fn on_failed(&mut self, turn: &mut Turn<'_>, stream: StreamId, code: Option<u64>) {
        let backoff = if let Some(room) = self.rooms.iter_mut().find(|room| room.stream == Some(stream)) {
            room.give_up(turn, stream);
            room.owed_since.take_if(|_| code == Some(CODE_LATER));
            &mut room.backoff
        } else if let Some(request) = self.requests.iter_mut().find(|request| request.stream == Some(stream)) {
            abandon(turn, stream, CODE_AGAIN);
            request.stream = None;
            &mut request.backoff
        } else {
            self.probe.take_if(|probe| probe.0 == stream);
            match self.login {
                LoginStage::AwaitsAnswer(login, _) if login == stream && code == Some(CODE_BROKEN) => {
                    self.shared.finish(Broken("it did not know the login, so it may not serve rooms").into(), true);
                }
                LoginStage::AwaitsAnswer(login, _) if login == stream => leave(turn, "the login was not answered"),
                _ => {}
            }
            return;
        };
        self.shared.update(|state| backoff.on_failed(turn.now(), &mut state.rng));
    }

    /// A gateway that stops a room's stream may still be sending its END, so the receiving half decides what follows.
    pub fn on_send_ended(&mut self, stream: StreamId) {
        self.sending.retain(|&other| other != stream);
    }
}

impl RoomStream {
    fn give_up(&mut self, turn: &mut Turn<'_>, stream: StreamId) {
        abandon(turn, stream, CODE_AGAIN);
        (self.stream, self.is_paused) = (None, false);
        self.slot.drive(Member::detach);
    }

    /// Returns when it next has something to send.
    fn send(&mut self, turn: &mut Turn<'_>, has_sent: &mut bool) -> Instant {
        let (now, stream) = (turn.now(), self.stream);
        let (deadline, is_owed, is_reading) = self.slot.drive(|member| {
            let mut is_stopped = false;
            while let (Some(stream), output @ [_, ..]) = (stream, member.output(now)) {
                let (len, outcome) = (output.len(), turn.send(stream, output));
                is_stopped = outcome.is_err();
                let taken = outcome.unwrap_or(0);
                member.advance(taken);
                *has_sent |= taken > 0;
                if taken < len {
                    // The question has yet to leave, and the path is moving.
                    self.owed_since.take_if(|_| taken > 0);
                    break;
                }
            }
            (member.deadline(), member.awaits_answer() || is_stopped && member.is_reading(), member.is_reading())
        });
        self.owed_since = self.owed_since.or(stream.map(|_| now)).filter(|_| is_owed);
        if let Some(stream) = stream.filter(|_| self.is_paused && is_reading) {
            self.is_paused = false;
            turn.offer_again(stream);
        }
        deadline
    }
}

fn abandon(turn: &mut Turn<'_>, stream: StreamId, code: u64) {
    turn.reset(stream, code);
    turn.stop(stream, code);
}

fn release(turn: &mut Turn<'_>, stream: StreamId, end: &End) {
    match end {
        End::Broken(_) => abandon(turn, stream, CODE_BROKEN),
        _ => {
            turn.reset(stream, CODE_AGAIN);
            turn.discard(stream);
        }
    }
}

/// To the failover this is a lost connection, so it dials the next gateway.
fn leave(turn: &mut Turn<'_>, reason: &str) {
    turn.end_with(ConnectionError::TimedOut, CODE_AGAIN, reason);
}
