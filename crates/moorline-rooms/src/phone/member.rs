//! One member's side of one room, across any number of streams.

use super::inbox::Inbox;
use super::outbox::{Held, Outbox};
use super::{Assembler, End, Event, Fate, GapCause, PublishError, Ticket};
use crate::wire::{Broken, Down, Join, MARK, MESSAGE_MAX, Position, Start, TRY_BITS, Up, Welcome};
use bytes::Bytes;
use moorline_core::Instant;
use std::cmp::Ordering;
use std::time::Duration;

/// Messages are framed only as the stream takes them, so that a brief one can still expire while it waits.
const BATCH: usize = 4 << 10;
/// A member that is leaving must reach its fates and its END well within a close's time, even if nobody reads its events.
const UNREAD_PATIENCE: Duration = Duration::from_secs(3);
const INDEX_LIMIT: u64 = 1 << 62;
/// Stands in for a position that no room can have, such as an empty snapshot's. It gives a gap.
const NOWHERE: Position = Position { epoch: u64::MAX, index: INDEX_LIMIT - 1 };

/// A member's limits and waits. Start from `default()` and change fields.
#[derive(Clone, Copy, Debug)]
#[non_exhaustive]
pub struct RoomConfig {
    /// The bytes of messages that may await their fate, each counted with 64 more. Past it, publishing gives
    /// [`PublishError::Full`]. One message always fits. 256 KiB.
    pub outbox_max: usize,
    /// The bytes of events that may wait for the application, counted in the same way. Past it the member stops reading, and
    /// so hears no fates, and publishing gives [`PublishError::Full`]. Nothing is lost unless the room's history runs
    /// out, which is a gap. 1 MiB.
    pub inbox_max: usize,
    /// How long a confirmation may wait for another member's message to share its packet, before the member asks for it.
    /// Zero asks with each message, which costs a quiet room up to a third more packets (journal/rooms-confirmations.md).
    /// 10 s, at which the question takes the place of a keep-alive.
    pub confirm_within: Duration,
    /// A stream that outlives a tunnel brings all that was sent on it, and only a resume skips stale brief messages. So after a
    /// silence this long the member resumes on a new stream. With `None`, the default, that is the lifetime of its own last brief
    /// message, if it has published one. Set it for a member that only hears them.
    pub resume_after_silence: Option<Duration>,
}

impl Default for RoomConfig {
    fn default() -> Self {
        Self {
            outbox_max: 256 << 10,
            inbox_max: 1 << 20,
            confirm_within: Duration::from_secs(10),
            resume_after_silence: None,
        }
    }
}

#[derive(Clone, Debug, PartialEq)]
enum Stage {
    Detached,
    AwaitsWelcome,
    Welcomed,
    /// It has sent LEAVE.
    AwaitsEnd,
    Ended(End),
}

/// The seat whose messages a member counts.
#[derive(Clone, Copy, Debug)]
struct Seat {
    /// With the epoch. A "new seat" flag would not do, since the WELCOME that had it may be lost.
    id: (u64, u64),
    decided: u64,
}

/// One member's side of one room, across any number of streams.
///
/// Its driver opens a stream while it [wants one](Self::wants_stream), sends its [output](Self::output), and passes on what
/// [arrives](Self::receive). Its application [publishes](Self::publish), and takes [events](Self::next_event).
#[derive(Debug)]
pub struct Member {
    room: u64,
    config: RoomConfig,
    stage: Stage,
    /// Where the next stream is to hear from.
    start: Start,
    /// That of its last JOIN.
    attempt: Option<u64>,
    seat: Option<Seat>,
    outbox: Outbox,
    inbox: Inbox,
    input: Assembler,
    output: Vec<u8>,
    /// Verdicts on earlier tickets are wanted at once.
    urgent_until: Ticket,
    last_lifetime: Option<Duration>,
    is_leaving: bool,
    is_silent: bool,
    /// The application's last word was [`Event::Away`].
    is_away: bool,
    /// It is leaving, and has told the application that it keeps no more of the others' entries.
    is_skipping: bool,
    /// When it begins to, unless the application takes an event first.
    skips_at: Instant,
    unknown: u64,
    unsent: u64,
}

impl Member {
    /// A member that has yet to join.
    pub fn new(room: u64, start: Start, config: RoomConfig) -> Self {
        let start = match start {
            Start::At(Position { epoch: 0, .. } | Position { index: INDEX_LIMIT.., .. }) => Start::At(NOWHERE),
            start => start,
        };
        Self {
            room,
            config,
            stage: Stage::Detached,
            start,
            attempt: None,
            seat: None,
            outbox: Outbox::default(),
            inbox: Inbox::default(),
            input: Assembler::default(),
            output: Vec::new(),
            urgent_until: 0,
            last_lifetime: None,
            is_leaving: false,
            is_silent: false,
            is_away: false,
            is_skipping: false,
            skips_at: Instant::NEVER,
            unknown: 0,
            unsent: 0,
        }
    }

    /// The room's number.
    pub fn room(&self) -> u64 {
        self.room
    }

    /// Takes a message, which gets an [`Event::Fate`].
    pub fn publish(&mut self, message: Bytes) -> Result<Ticket, PublishError> {
        self.check_publish(message.len())?;
        Ok(self.outbox.push(message, Instant::NEVER))
    }

    /// Takes a message that is neither sent nor replayed once `lifetime` has passed.
    pub fn publish_brief(&mut self, now: Instant, message: Bytes, lifetime: Duration) -> Result<Ticket, PublishError> {
        if self.check_publish(message.len()) == Err(PublishError::Full) {
            self.expire(now);
        }
        self.check_publish(message.len())?;
        self.last_lifetime = Some(lifetime);
        Ok(self.outbox.push(message, now + lifetime.min(Duration::from_millis(u32::MAX.into()))))
    }

    /// Whether a message of `len` bytes would be taken now.
    pub fn check_publish(&self, len: usize) -> Result<(), PublishError> {
        match &self.stage {
            _ if len > MESSAGE_MAX => Err(PublishError::TooLong),
            Stage::Ended(end) => Err(PublishError::Ended(end.clone())),
            _ if self.is_leaving => Err(PublishError::Ended(End::Left)),
            _ if self.is_inbox_full() || !self.outbox.has_room(len, self.config.outbox_max) => Err(PublishError::Full),
            _ => Ok(()),
        }
    }

    /// Asks for the fates of all messages so far, without [`RoomConfig::confirm_within`]. Returns the next ticket.
    pub fn hurry(&mut self) -> Ticket {
        self.urgent_until = self.outbox.next_ticket();
        self.urgent_until
    }

    /// Whether every message before `ticket` has its fate.
    pub fn has_decided_until(&self, ticket: Ticket) -> bool {
        self.outbox.oldest_ticket().is_none_or(|oldest| oldest >= ticket)
    }

    /// How many messages have had [`Fate::Unknown`].
    pub fn unknown(&self) -> u64 {
        self.unknown
    }

    /// How many messages have had [`Fate::Expired`] because the room ended.
    pub fn unsent(&self) -> u64 {
        self.unsent
    }

    /// Leaves the room after all that was published. [`Event::Ended`] follows their fates.
    pub fn leave(&mut self) {
        self.is_leaving = true;
        self.end_if_cancelled();
    }

    /// A JOIN that is sent only to leave again could throw the player's other device out.
    fn end_if_cancelled(&mut self) {
        if self.is_leaving && self.stage == Stage::Detached && self.seat.is_none() && self.outbox.size() == 0 {
            self.end(End::Left);
        }
    }

    /// Whether [`Self::leave`] has been called.
    pub fn is_leaving(&self) -> bool {
        self.is_leaving
    }

    /// The oldest event that the application has not taken.
    pub fn next_event(&mut self) -> Option<Event> {
        self.skips_at = Instant::NEVER;
        self.inbox.pop()
    }

    /// Whether [`Self::next_event`] has one.
    pub fn has_event(&self) -> bool {
        self.inbox.size() > 0
    }

    /// The place in the room's order after the last event that was taken.
    pub fn position(&self) -> Option<Position> {
        self.inbox.position()
    }

    /// Why the room has ended, if it has.
    pub fn ended(&self) -> Option<&End> {
        if let Stage::Ended(end) = &self.stage { Some(end) } else { None }
    }

    /// Ends the room from this side. What was sent and is undecided is unknown. Returns how many messages were never sent.
    pub fn end(&mut self, end: End) -> usize {
        if self.ended().is_some() {
            return 0;
        }
        while self.decide(Fate::Unknown).is_ok() {}
        self.unsent = self.expire(Instant::NEVER) as u64;
        self.tell(Event::Ended(end.clone()));
        (self.stage, self.output, self.input) = (Stage::Ended(end), Vec::new(), Assembler::default());
        self.unsent as usize
    }

    /// Whether it has no stream, and could use one.
    pub fn wants_stream(&self) -> bool {
        self.stage == Stage::Detached && self.is_reading()
    }

    /// Begins on a new stream. `number` must be higher than any that the session has given a member, from 1 and below 2^30.
    /// The first names the membership, so that a gateway can tell a repeated JOIN from a new one.
    pub fn attach(&mut self, number: u64) {
        self.detach();
        if self.stage == Stage::Detached {
            let attempt = self.attempt.map_or(number << TRY_BITS, |last| last + 1);
            (self.stage, self.attempt) = (Stage::AwaitsWelcome, Some(attempt));
            self.output.extend_from_slice(&MARK);
            Up::Join(Join { room: self.room, attempt, is_first: self.seat.is_none(), from: self.start })
                .put(&mut self.output);
        }
    }

    /// The stream or its connection has ended.
    pub fn detach(&mut self) {
        if self.ended().is_none() {
            (self.stage, self.is_silent) = (Stage::Detached, false);
            (self.output, self.input) = Default::default();
            self.set_away(true);
            self.end_if_cancelled();
        }
    }

    /// Whether the stream has had its WELCOME.
    pub fn is_welcomed(&self) -> bool {
        matches!(self.stage, Stage::Welcomed | Stage::AwaitsEnd)
    }

    /// While the connection is silent, messages wait here. There they can expire, and their fates stay certain.
    pub fn set_silent(&mut self, is_silent: bool) {
        self.is_silent = is_silent;
        if self.is_welcomed() {
            self.set_away(is_silent);
        }
    }

    /// After how long a silence its driver is to give it a new stream. See [`RoomConfig::resume_after_silence`].
    pub fn resumes_after_silence(&self) -> Option<Duration> {
        self.config.resume_after_silence.or(self.last_lifetime).filter(|_| self.stage == Stage::Welcomed)
    }

    /// When a brief message that the stream may still carry expires. If the connection is silent then, its driver is to give it
    /// a new stream, or the message would arrive late.
    pub fn stream_expires(&self) -> Instant {
        if self.is_welcomed() { self.outbox.sent_expires() } else { Instant::NEVER }
    }

    /// What is to be sent on the stream now. Say how much it took by [`Self::advance`], and ask again.
    pub fn output(&mut self, now: Instant) -> &[u8] {
        if self.is_leaving && self.seat.is_none() {
            self.expire(now);
            self.end_if_cancelled();
        }
        if self.is_leaving && !self.is_reading() && self.ended().is_none() {
            self.skips_at = self.skips_at.min(now + UNREAD_PATIENCE);
            if self.skips_at <= now {
                (self.is_skipping, self.skips_at) = (true, Instant::NEVER);
                self.tell(Event::Gap { cause: GapCause::Unread, players: Vec::new() });
            }
        }
        if self.output.is_empty() && self.stage == Stage::Welcomed && !self.is_silent {
            self.write_batch(now);
        }
        &self.output
    }

    /// The stream has taken `len` bytes of the output.
    pub fn advance(&mut self, len: usize) {
        self.output.drain(..len);
    }

    /// When to call [`Self::output`] again, even if nothing else happens.
    pub fn deadline(&self) -> Instant {
        let can_write = self.output.is_empty() && self.stage == Stage::Welcomed && !self.is_silent;
        let unasked = self.outbox.unasked().filter(|_| can_write);
        unasked.map_or(Instant::NEVER, |held| held.sent_at + self.config.confirm_within).min(self.skips_at)
    }

    /// Whether the gateway owes a prompt answer to a JOIN, an ASK or a LEAVE, and the member would read it.
    pub fn awaits_answer(&self) -> bool {
        self.is_reading()
            && match self.stage {
                Stage::Detached | Stage::AwaitsWelcome | Stage::AwaitsEnd => true,
                Stage::Welcomed => self.outbox.awaits_verdict(),
                Stage::Ended(_) => false,
            }
    }

    /// Whether [`Self::receive`] takes bytes. It stops until the application has taken events.
    pub fn is_reading(&self) -> bool {
        self.is_skipping || !self.is_inbox_full()
    }

    /// Takes bytes of the stream, and returns how many. A gateway that breaks the protocol ends the room, since another
    /// stream would only meet the same fault.
    pub fn receive(&mut self, bytes: &[u8]) -> usize {
        let (mut rest, mut input) = (bytes, std::mem::take(&mut self.input));
        while self.is_reading() && !rest.is_empty() {
            if matches!(self.stage, Stage::Detached | Stage::Ended(_)) {
                return bytes.len();
            }
            if let Err(broken) | Ok(Some(Err(broken))) = input.take(&mut rest, |frame| self.handle_frame(frame)) {
                self.end(broken.into());
                return bytes.len();
            }
        }
        self.input = input;
        bytes.len() - rest.len()
    }

    fn is_inbox_full(&self) -> bool {
        self.inbox.size() > self.config.inbox_max
    }

    /// Gives up the unsent messages whose lifetimes have passed, and returns how many.
    fn expire(&mut self, now: Instant) -> usize {
        let expired = self.outbox.take_all_expired(now);
        let count = expired.len();
        expired.into_iter().for_each(|held| self.tell_fate(held, Fate::Expired));
        count
    }

    fn write_batch(&mut self, now: Instant) {
        while self.output.len() < BATCH {
            if let Some(held) = self.outbox.take_expired(now) {
                self.tell_fate(held, Fate::Expired);
                continue;
            }
            let Some(Held { message, expires, .. }) = self.outbox.send(now) else { break };
            let lifetime_ms = (*expires != Instant::NEVER).then(|| (*expires - now).div_ceil(1000) as u32);
            Up::Publish { lifetime_ms, message }.put(&mut self.output);
        }
        if self.is_leaving && !self.outbox.has_unsent() {
            Up::Leave.put(&mut self.output);
            self.stage = Stage::AwaitsEnd;
        } else if self.should_ask(now) {
            Up::Ask.put(&mut self.output);
            self.outbox.on_asked();
        }
    }

    fn should_ask(&self, now: Instant) -> bool {
        let Some(oldest) = self.outbox.unasked() else { return false };
        // An ASK that goes with a message takes no packet of its own, so that is worth going early for.
        let wait = self.config.confirm_within / if self.output.is_empty() { 1 } else { 2 };
        let is_filling = 2 * self.outbox.size() >= self.config.outbox_max;
        oldest.ticket < self.urgent_until || oldest.sent_at + wait <= now || is_filling
    }

    fn handle_frame(&mut self, frame: Down<'_>) -> Result<(), Broken> {
        let entry = match frame {
            Down::Welcome(welcome) if !self.is_welcomed() => return self.handle_welcome(welcome),
            Down::End { cause, reason } => {
                if self.is_welcomed() {
                    // It follows the verdict on all that the log has.
                    self.outbox.rewind(0);
                }
                self.end(End::of(cause, reason));
                return Ok(());
            }
            Down::Hello | Down::Welcome(_) | Down::Answer(_) => return Err(Broken("a frame is out of place")),
            _ if !self.is_welcomed() => return Err(Broken("an entry came before WELCOME")),
            entry => entry,
        };
        if let Start::At(position) = &mut self.start {
            position.index =
                position.index.checked_add(1).filter(|&index| index < INDEX_LIMIT).ok_or(INDEX_OVERFLOWS)?;
        }
        match entry {
            Down::Own => self.decide(Fate::Confirmed)?,
            Down::Refused => self.decide(Fate::Refused)?,
            Down::Message { from, message } => {
                let mut message = Bytes::from([from, message].concat());
                self.hear(Event::Message { from: message.split_to(from.len()), message });
            }
            Down::Joined(player) => self.hear(Event::Joined(Bytes::copy_from_slice(player))),
            Down::Left(player) => self.hear(Event::Left(Bytes::copy_from_slice(player))),
            Down::Stale => self.hear(Event::Stale),
            _ => {}
        }
        Ok(())
    }

    fn handle_welcome(&mut self, welcome: Welcome<'_>) -> Result<(), Broken> {
        let Welcome { position, count, last_refused, .. } = welcome;
        let (id, is_first) = ((position.epoch, welcome.seat), self.seat.is_none());
        let decided = match self.seat.filter(|seat| seat.id == id) {
            Some(seat) => seat.decided,
            None => {
                while self.decide(Fate::Unknown).is_ok() {}
                // A lone gateway that it returns to still counts the messages of its earlier stay.
                self.seat = Some(Seat { id, decided: count });
                count
            }
        };
        // The fence makes `count` final: a later message is in no log, and never will be.
        let in_log = count.checked_sub(decided).filter(|&in_log| in_log <= self.outbox.sent() as u64);
        let in_log = in_log.ok_or(Broken("its count of the seat's messages is not the phone's"))?;
        self.outbox.rewind(in_log as usize);
        if !is_first {
            self.hurry();
        }
        let asked = if let Start::At(asked) = self.start { Some(asked) } else { None };
        self.stage = Stage::Welcomed;
        let gap = match asked.filter(|&asked| asked != position) {
            None => (asked.is_none() && welcome.skips).then_some(GapCause::HistoryGone),
            Some(asked) if asked.epoch != position.epoch => Some(GapCause::LogLost),
            Some(asked) if asked.index > position.index && !is_first => return Err(Broken("its log has gone back")),
            Some(asked) => {
                for number in decided + 1..=count {
                    self.decide(match number.cmp(&last_refused) {
                        Ordering::Less => Fate::Unknown,
                        Ordering::Equal => Fate::Refused,
                        Ordering::Greater => Fate::Confirmed,
                    })?;
                }
                // If it has skipped only its own messages, and knows their fates, it has missed nothing.
                (asked.index + in_log != position.index || decided + 1 < last_refused).then_some(GapCause::HistoryGone)
            }
        };
        let players = || Vec::from_iter(welcome.players.iter().map(Bytes::copy_from_slice));
        // A position that the application stores must not be past a gap that it has yet to hear of.
        if gap.is_none() {
            self.start = Start::At(position);
        }
        if is_first {
            self.tell(Event::Entered { players: players() });
        }
        self.set_away(self.is_silent);
        if let Some(cause) = gap {
            self.start = Start::At(position);
            self.tell(Event::Gap { cause, players: players() });
        }
        Ok(())
    }

    fn decide(&mut self, fate: Fate) -> Result<(), Broken> {
        let held = self.outbox.take_sent().ok_or(Broken("it decided a message that was not sent"))?;
        self.seat.iter_mut().for_each(|seat| seat.decided += 1);
        self.tell_fate(held, fate);
        Ok(())
    }

    fn tell_fate(&mut self, Held { ticket, message, .. }: Held, fate: Fate) {
        self.unknown += u64::from(fate == Fate::Unknown);
        self.tell(Event::Fate { ticket, fate, message });
    }

    fn hear(&mut self, event: Event) {
        if !self.is_skipping {
            self.tell(event);
        }
    }

    fn set_away(&mut self, is_away: bool) {
        if self.seat.is_some() && std::mem::replace(&mut self.is_away, is_away) != is_away {
            self.tell(if is_away { Event::Away } else { Event::Back });
        }
    }

    fn tell(&mut self, event: Event) {
        self.inbox.push(event, if let Start::At(position) = self.start { Some(position) } else { None });
    }
}

const INDEX_OVERFLOWS: Broken = Broken("its index has run out");
