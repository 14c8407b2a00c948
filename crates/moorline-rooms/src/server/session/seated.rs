//! A room's stream, once the application has admitted it.

use super::arrivals::Arrivals;
use super::rate::Rate;
use crate::server::frames::{self, ForStream, Frames, News};
use crate::server::{RoomHandler, Shared, Terms, Verdict};
use crate::wire::{self, Broken, CODE_AGAIN, MESSAGE_MAX, Up};
use bytes::Bytes;
use moorline::{Full, StreamId, Turn};
use moorline_core::rooms::Seat;
use moorline_log::ledger::{Command, Join, Stay};
use std::sync::Arc;
use std::sync::atomic::Ordering::Acquire;

/// What a message counts for beside its bytes, so that short ones are limited too.
const MESSAGE_COST: u64 = 64;
/// The least that a refusal counts for. It takes a place in the history and a frame to each member, and at the default rate
/// one player's refusals then stay within what a quiet room keeps.
const REFUSAL_COST: u64 = 2 << 10;
/// A brief message still passes if it has outwaited its lifetime here by less than this. Otherwise a worker that is a little
/// behind would reset every match's stream, and fall further behind.
const LATENESS_MAX_MS: u64 = 500;

/// What has become of a frame.
pub(super) enum Outcome {
    Taken,
    /// It must stay unread, and is offered again.
    Waits,
    /// Its lifetime has passed. The stream must be reset, since only a resume lets the phone take a message back.
    Expired,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Stage {
    #[default]
    Open,
    /// The phone has sent LEAVE.
    Leaving,
    /// In these two the gateway ends the stream, and takes no more of its frames.
    Finished,
    OnlyWelcomed,
}

/// A join has met another session's seat, or a kick. Only a repeat of that join may name it.
#[derive(Clone, Copy)]
pub(super) struct Contest {
    pub room: u64,
    pub membership: u64,
    pub number: u64,
}

pub(super) struct Seated {
    seat: Seat,
    room: u64,
    attempt: u64,
    news: Arc<News>,
    /// Saves each message a look at the news.
    is_welcomed: bool,
    is_named: bool,
    stage: Stage,
    /// The player's in this room, which a new connection does not renew.
    rate: Rate,
    /// A message has come since the last ASK, and has paid for the next.
    may_ask: bool,
    /// On the message that waits for room, so that the application judges it once.
    verdict: Option<Box<Verdict>>,
    /// Only while frames wait.
    arrivals: Option<Box<Arrivals>>,
}

fn cost_of(player: &[u8], message: &[u8]) -> u64 {
    (message.len() + player.len()) as u64 + MESSAGE_COST
}

impl Seated {
    /// `admission` has the terms, or else the END that denies it. `None` if the stream or its connection has failed.
    pub fn take(
        turn: &mut Turn<'_>,
        stream: StreamId,
        player: &[u8],
        instance: u64,
        (join, replaces): (&wire::Join, u64),
        admission: Result<Terms, Vec<u8>>,
    ) -> Option<Self> {
        let Terms { has_presence, is_named, sees_past, grace_ms } = admission.as_ref().copied().unwrap_or_default();
        let (member, start) = (&frames::player_member(player), frames::start_of(join));
        let &wire::Join { room, attempt, is_first, .. } = join;
        let join = Join {
            turn: 0,
            member,
            instance,
            attempt,
            is_first,
            replaces,
            start,
            sees_past,
            is_announced: has_presence,
            grace_ms,
        };
        let news = Arc::<News>::default();
        let join = if admission.is_ok() { Command::Join(join) } else { Command::Deny(join) };
        let listener = Box::new(ForStream { news: news.clone(), denial: admission.err() });
        let seat = turn.take_seat_by(stream, &turn.room(room, &Frames), join, listener);
        turn.set_lasting(stream, true);
        let (is_welcomed, stage, may_ask, verdict, arrivals) = Default::default();
        let rate = Rate::since(turn.now());
        Some(Self {
            seat: seat.ok()?,
            room,
            attempt,
            news,
            is_welcomed,
            is_named,
            stage,
            rate,
            may_ask,
            verdict,
            arrivals,
        })
    }

    pub fn room(&self) -> u64 {
        self.room
    }

    pub fn attempt(&self) -> u64 {
        self.attempt
    }

    pub fn is_leaving(&self) -> bool {
        self.stage == Stage::Leaving
    }

    pub fn is_finished(&self) -> bool {
        matches!(self.stage, Stage::Finished | Stage::OnlyWelcomed)
    }

    pub fn is_only_welcomed(&self) -> bool {
        self.stage == Stage::OnlyWelcomed
    }

    /// The stream's FIN follows the fates of its messages so far.
    pub fn finish(&mut self) {
        self.seat.finish();
        self.stage = Stage::Finished;
    }

    /// Call it as the seat is taken.
    pub fn finish_at_welcome(&mut self) {
        self.seat.finish();
        self.stage = Stage::OnlyWelcomed;
    }

    /// Whether it is ending, or its stream only waits for the phone to hear of its end.
    pub fn is_over(&self) -> bool {
        self.stage != Stage::Open || self.news.is_over.load(Acquire)
    }

    /// What has kept it out.
    pub fn contest(&self) -> Option<Contest> {
        let (membership, number) = (self.attempt >> wire::TRY_BITS, self.news.contested.load(Acquire));
        (number != 0).then_some(Contest { room: self.room, membership, number })
    }

    pub fn is_welcomed(&self) -> bool {
        self.news.is_welcomed.load(Acquire)
    }

    pub fn is_cut_off(&self) -> bool {
        self.news.is_cut_off.load(Acquire)
    }

    pub fn has_verdict(&self) -> bool {
        self.news.has_verdict.load(Acquire)
    }

    /// The phone has acknowledged the whole stream.
    pub fn on_delivered(&self, player: &[u8], instance: u64) {
        if self.has_verdict() {
            self.seat.confirm_end(Stay { member: &frames::player_member(player), instance, attempt: self.attempt });
        }
    }

    pub fn reset(self) {
        self.seat.reset(CODE_AGAIN);
    }

    /// Whether frames wait on its stream.
    pub fn is_behind(&self) -> bool {
        self.arrivals.is_some()
    }

    pub fn on_taken(&mut self, len: usize) {
        self.arrivals.iter_mut().for_each(|arrivals| arrivals.take(len));
        self.arrivals.take_if(|arrivals| arrivals.oldest().is_none());
    }

    pub fn on_left_unread(&mut self, turn: &Turn<'_>, len: usize) {
        self.arrivals.get_or_insert_default().note(len, turn.now());
    }

    /// For how long the first unread frame has surely waited. Only that may shorten its lifetime.
    fn waited_ms(&self, turn: &Turn<'_>) -> u64 {
        self.arrivals.as_ref().and_then(|it| it.oldest()).map_or(0, |arrival| (turn.now() - arrival) / 1000)
    }

    /// The wait in the socket is only a bound, but a needless reset loses nothing.
    fn may_be_expired(&self, turn: &Turn<'_>, lifetime_ms: u32) -> bool {
        let waited_ms = self.waited_ms(turn).max((turn.now() - turn.earliest_arrival()) / 1000);
        waited_ms > u64::from(lifetime_ms) + LATENESS_MAX_MS
    }

    pub fn on_frame(
        &mut self,
        Shared { hooks, limits, .. }: &Shared,
        turn: &Turn<'_>,
        player: &Bytes,
        rate: &mut Rate,
        frame: Up<'_>,
    ) -> Result<Outcome, Broken> {
        if !self.is_welcomed && self.is_welcomed() {
            self.is_welcomed = true;
            self.rate.inherit(self.news.idle_ms.load(Acquire));
        }
        let (now, per_second) = (turn.now(), limits.bytes_per_second);
        match frame {
            _ if !self.is_welcomed => return Err(Broken("a frame came before WELCOME")),
            _ if self.is_leaving() => return Err(Broken("a frame came after LEAVE")),
            Up::Ask if std::mem::take(&mut self.may_ask) => self.seat.ask(),
            Up::Publish { lifetime_ms: Some(ms), .. } if self.may_be_expired(turn, ms) => {
                return Ok(Outcome::Expired);
            }
            // Also when the connection ends, since the phone keeps what has had no verdict.
            Up::Publish { .. } | Up::Ask if !rate.allows(now, per_second, per_second.into()) => {
                return Ok(self.postpone());
            }
            Up::Publish { message, .. } if !self.rate.affords(now, per_second, cost_of(player, message)) => {
                return Ok(self.postpone());
            }
            Up::Publish { lifetime_ms, message } => {
                let left_ms = lifetime_ms.map(|ms| u64::from(ms).saturating_sub(self.waited_ms(turn)) as u32);
                let Ok(cost) = self.publish(&**hooks, player, message, left_ms) else { return Ok(Outcome::Waits) };
                [rate, &mut self.rate].into_iter().for_each(|rate| rate.charge(now, per_second, cost));
            }
            Up::Ask => {
                rate.charge(now, per_second, MESSAGE_COST);
                self.seat.ask();
            }
            Up::Leave => {
                self.stage = Stage::Leaving;
                self.seat.leave();
            }
            _ => return Err(Broken("a room's stream has a frame that is not a room's")),
        }
        Ok(Outcome::Taken)
    }

    fn postpone(&self) -> Outcome {
        self.seat.postpone_reading();
        Outcome::Waits
    }

    /// Returns what the message counts for.
    fn publish(
        &mut self,
        hooks: &dyn RoomHandler,
        player: &Bytes,
        message: &[u8],
        lifetime_ms: Option<u32>,
    ) -> Result<u64, Full> {
        let verdict = self.verdict.take().map_or_else(|| hooks.on_publish(player, self.room, message), |it| *it);
        let cost = cost_of(player, message);
        let from = if self.is_named { &player[..] } else { &[] };
        let say = |message| self.seat.say(&frames::signed(from, message), frames::lifetime(lifetime_ms), None);
        let outcome = match &verdict {
            Verdict::Pass => say(message).map(|()| cost),
            Verdict::Replace(other) if other.len() <= MESSAGE_MAX => say(other).map(|()| cost),
            Verdict::Replace(_) | Verdict::Refuse => self.seat.refuse(None).map(|()| cost.max(REFUSAL_COST)),
        };
        match outcome {
            Ok(_) => self.may_ask = true,
            Err(Full) => self.verdict = Some(Box::new(verdict)),
        }
        outcome
    }
}
