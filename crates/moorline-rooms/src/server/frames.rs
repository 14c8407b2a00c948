//! A ledger's entries and answers as the frames of `crates/moorline-rooms/PROTOCOL.md`.

use crate::wire::{self, Cause, DOWN_BODY_MAX, Down, Players, Position};
use moorline_core::rooms::{Format, Listener, Loss};
use moorline_log::ledger::{self, End, Entry, Start, Welcome};
use smallvec::SmallVec;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, Ordering::Release};

/// A member's name in a ledger begins with one of these, so that no player can take a game server's seat.
const PLAYER: u8 = 0;
const SERVER: u8 = 1;

/// What a welcome's other fields may take.
const WELCOME_HEAD_MAX: usize = 40;
const _: () = assert!(ledger::PRESENT_LEN_MAX + WELCOME_HEAD_MAX <= DOWN_BODY_MAX);

pub(super) fn player_member(player: &[u8]) -> SmallVec<[u8; 64]> {
    SmallVec::from_iter([PLAYER].into_iter().chain(player.iter().copied()))
}

pub(super) fn server_member(instance: u64) -> Vec<u8> {
    [&[SERVER][..], &instance.to_be_bytes()].concat()
}

fn player_of(member: &[u8]) -> Option<&[u8]> {
    member.strip_prefix(&[PLAYER])
}

/// A message as a ledger keeps it, which is the body of its frame. `from` is at most 255 bytes.
pub(super) fn signed(from: &[u8], message: &[u8]) -> SmallVec<[u8; 256]> {
    let mut body = SmallVec::with_capacity(1 + from.len() + message.len());
    body.push(from.len() as u8);
    body.extend_from_slice(from);
    body.extend_from_slice(message);
    body
}

/// To a ledger, 0 is for ever.
pub(super) fn lifetime(lifetime_ms: Option<u32>) -> u32 {
    lifetime_ms.map_or(0, |ms| ms.max(1))
}

pub(super) fn start_of(join: &wire::Join) -> Start {
    match join.from {
        wire::Start::Now => Start::Seat,
        wire::Start::Oldest => Start::Oldest,
        wire::Start::At(Position { epoch, index }) => Start::After(ledger::Position { log: epoch, index }),
    }
}

pub(super) fn put_entry(entry: &Entry<'_>, is_own: bool, out: &mut Vec<u8>) {
    let frame = match *entry {
        Entry::Refused if is_own => Some(Down::Refused),
        _ if is_own => Some(Down::Own),
        Entry::Message(body) => (body.split_first())
            .and_then(|(&from_len, rest)| rest.split_at_checked(from_len.into()))
            .map(|(from, message)| Down::Message { from, message }),
        Entry::Joined(member) => player_of(member).map(Down::Joined),
        Entry::Left(member) => player_of(member).map(Down::Left),
        Entry::Stale => Some(Down::Stale),
        Entry::Refused => None,
    };
    frame.unwrap_or(Down::Nothing).put(out);
}

pub(super) fn put_welcome(welcome: &Welcome<'_>, out: &mut Vec<u8>) {
    put_head(welcome, &welcome.present, out);
    welcome.replay.for_each(|replayed| put_entry(&replayed.entry, replayed.is_own, out));
}

/// A player that has been denied hears only up to its last message, as its earlier stream would have. No entry before that may
/// be left out, since it may be let in again and go on from its position.
fn put_fates(welcome: &Welcome<'_>, out: &mut Vec<u8>) {
    put_head(welcome, &[] as &[&[u8]], out);
    let last_own = welcome.replay.filter(|it| it.is_own).last().map_or(0, |it| it.index);
    welcome.replay.take_while(|it| it.index <= last_own).for_each(|it| put_entry(&it.entry, it.is_own, out));
}

fn put_head(welcome: &Welcome<'_>, present: &[impl AsRef<[u8]>], out: &mut Vec<u8>) {
    let mut names = Vec::new();
    let players = Players::collect(&mut names, present.iter().filter_map(|member| player_of(member.as_ref())));
    let &Welcome { start, seat, count, last_refused, has_gap: skips, .. } = welcome;
    let position = Position { epoch: start.log, index: start.index };
    Down::Welcome(wire::Welcome { position, seat, count, last_refused, skips, players }).put(out);
}

pub(super) fn put_end(end: End, out: &mut Vec<u8>) {
    let (cause, reason) = match end {
        End::Left => (Cause::Left, ""),
        End::Kicked => (Cause::Kicked, ""),
        End::Closed => (Cause::Kicked, "the room was closed"),
        End::Replaced => (Cause::Replaced, ""),
        End::Full => (Cause::Full, "the room has too many players to list"),
        // A FIN with no END has the phone join again.
        End::Fenced | End::Contested(_) => return,
    };
    Down::End { cause, reason: reason.as_bytes() }.put(out);
}

pub(super) struct Frames;

impl Format for Frames {
    fn write(&self, entry: &Entry<'_>, out: &mut Vec<u8>) {
        put_entry(entry, false, out);
    }

    fn write_own(&self, entry: &Entry<'_>, out: &mut Vec<u8>) -> bool {
        put_entry(entry, true, out);
        *entry != Entry::Refused
    }
}

/// What a phone's handler needs to know of all that its seat has heard.
#[derive(Default)]
pub(super) struct News {
    pub is_welcomed: AtomicBool,
    /// Its welcome's.
    pub idle_ms: AtomicU32,
    /// Its seat has had its last call. This is set before the phone can hear of that.
    pub is_over: AtomicBool,
    pub is_cut_off: AtomicBool,
    /// It was kicked, closed out or denied.
    pub has_verdict: AtomicBool,
    /// The number of another session's seat or of a kick that its join has met, or 0.
    pub contested: AtomicU64,
}

/// Hears for a phone's stream.
pub(super) struct ForStream {
    pub news: Arc<News>,
    /// The END with which the application has denied it.
    pub denial: Option<Vec<u8>>,
}

impl Listener for ForStream {
    fn on_welcome(&mut self, welcome: &Welcome<'_>, out: &mut Vec<u8>) {
        if self.denial.is_some() {
            put_fates(welcome, out)
        } else {
            put_welcome(welcome, out)
        }
        self.news.idle_ms.store(welcome.idle_ms, Release);
        self.news.is_welcomed.store(true, Release);
    }

    fn on_ended(&mut self, end: End, out: &mut Vec<u8>) {
        if let End::Contested(seat) = end {
            self.news.contested.store(seat, Release);
        }
        self.news.has_verdict.store(matches!(end, End::Kicked | End::Closed), Release);
        self.news.is_over.store(true, Release);
        match &self.denial {
            Some(denial) => out.extend_from_slice(denial),
            None => put_end(end, out),
        }
    }

    fn on_lost(&mut self, loss: Loss) {
        self.news.is_over.store(true, Release);
        self.news.is_cut_off.store(loss == Loss::CutOff, Release);
    }
}
