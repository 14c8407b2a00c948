//! A member's place in a room.

use crate::edge;
use crate::events::{Event, EventKind};
use crate::registry::{self, Object, Room, Session, call};
use crate::room_event::{Position, RoomEvent, RoomEventKind};
use crate::status::{Result, Status, WOULD_BLOCK};
use futures_util::FutureExt;
use moorline::Bytes;
use moorline_rooms::{PublishError, Start};
use std::collections::VecDeque;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

/// cbindgen:ignore
pub const MESSAGE_MAX: usize = 65536;
// cbindgen.toml and the C# package have the number too.
const _: () = assert!(MESSAGE_MAX == moorline_rooms::wire::MESSAGE_MAX);

/// Start from zeros, which are the defaults, and set `size` to its sizeof. Later releases only add fields at the end.
#[repr(C)]
pub struct RoomConfig {
    pub size: u32,
    /// 1 to begin at the oldest message that the room keeps. Otherwise the member hears from now on.
    pub history: u32,
    /// Or where to begin, from an earlier event.
    pub from: Position,
    /// The bytes of messages that may await their fate, each counted with 64 more. One always fits. 0 for 256 KiB.
    pub outbox_max: u32,
    /// The bytes of events that may wait for the host, counted so. Past it the member stops hearing. 0 for 1 MiB.
    pub inbox_max: u32,
    /// How long a confirmation may wait to share a packet with another member's message. 0 for 10 s.
    pub confirm_within_ms: u32,
    /// 1 for no such wait, which costs a quiet room up to a third more packets.
    pub confirms_at_once: u32,
    /// After a silence this long the member resumes on a new stream, which skips stale brief messages. 0 for the lifetime
    /// of its own last brief message, if any. Set it for a member that only hears them.
    pub resume_after_silence_ms: u64,
}

impl RoomConfig {
    /// cbindgen:ignore
    const SIZE_MIN: usize = size_of::<Self>();

    fn start(&self) -> Result<Start> {
        match (self.history, self.from) {
            (0, Position { epoch: 0, index: 0 }) => Ok(Start::Now),
            (_, Position { epoch: 0, index: 0 }) => Ok(Start::Oldest),
            (0, Position { epoch: epoch @ 1.., index }) if index < 1 << 62 => {
                Ok(Start::At(moorline_rooms::Position { epoch, index }))
            }
            (0, _) => Err(Status::BadArgument.because("`from` is not a position that an event gave")),
            _ => Err(Status::BadArgument.because("set `history` or `from`, and not both")),
        }
    }

    fn settings(&self) -> moorline_rooms::RoomConfig {
        let mut config = moorline_rooms::RoomConfig::default();
        config.outbox_max = edge::limit(self.outbox_max).unwrap_or(config.outbox_max);
        config.inbox_max = edge::limit(self.inbox_max).unwrap_or(config.inbox_max);
        config.confirm_within = match self.confirms_at_once {
            0 => edge::span(self.confirm_within_ms).unwrap_or(config.confirm_within),
            _ => Duration::ZERO,
        };
        config.resume_after_silence = edge::span(self.resume_after_silence_ms.try_into().unwrap_or(u32::MAX));
        config
    }
}

pub struct RoomEntry {
    pub room: moorline_rooms::Room,
    session: Session,
    waker: Waker,
    /// What the next read gives, after `present`. The end stays.
    unread: Poll<Option<moorline_rooms::Event>>,
    present: VecDeque<Bytes>,
    /// After the last event that was taken from the room.
    position: Position,
    awaits_event: bool,
}

impl RoomEntry {
    pub fn next_event(&mut self, handle: Room) -> Option<Event> {
        let announces = self.awaits_event && self.fetch();
        self.awaits_event &= !announces;
        announces.then(|| Event { room: handle, ..EventKind::RoomReadable.of(self.session) })
    }

    /// Whether a read has something to say.
    fn fetch(&mut self) -> bool {
        if self.present.is_empty() && self.unread.is_pending() {
            self.unread = self.room.poll_next(&mut Context::from_waker(&self.waker));
            if self.unread.is_ready()
                && let Some(moorline_rooms::Position { epoch, index }) = self.room.position()
            {
                self.position = Position { epoch, index };
            }
        }
        !self.present.is_empty() || self.unread.is_ready()
    }
}

/// Joins the room `number`. `config` may be null. The room takes messages at once, and its ENTERED or ENDED says how the
/// join went. A session is in a room once, and a new join waits for the end of one that is leaving.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn moorline_room_join(
    session: Session,
    number: u64,
    config: *const RoomConfig,
    room: *mut Room,
) -> Status {
    call(|registry| {
        // SAFETY: the header's rule for pointers, and a `RoomConfig` has only integers.
        let (config, handle) = unsafe { (edge::read_optional(config, RoomConfig::SIZE_MIN)?, edge::out(room)?) };
        let entry = registry.session(session)?;
        // No event may follow the session's last.
        entry.session.ended().now_or_never().map_or(Ok(()), Err)?;
        let (room, woken) = (entry.session.join_with(number, config.start()?, config.settings()), entry.woken.clone());
        handle.write(registry.insert(session, |handle| {
            Object::Room(Box::new(RoomEntry {
                room,
                session,
                waker: woken.waker(handle),
                unread: Poll::Pending,
                present: VecDeque::new(),
                position: Position::default(),
                awaits_event: true,
            }))
        }));
        Ok(())
    })
}

/// Takes a message of up to 64 KiB for the other members, also while no gateway can be reached. OK promises a FATE with
/// the number that is put in `ticket`, which may be null. Tickets count from 0. Unless `lifetime_ms` is 0, the message is
/// brief: it is neither sent nor replayed after that time.
///
/// After any other status it was not taken. FULL means that too many await their fate, or that events are unread: read
/// the room, and try again after a FATE.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn moorline_room_publish(
    room: Room,
    data: *const u8,
    length: usize,
    lifetime_ms: u32,
    ticket: *mut u64,
) -> Status {
    edge::call(|| {
        // SAFETY: the header's rule for pointers.
        let message = Bytes::copy_from_slice(unsafe { edge::bounded(data, length, MESSAGE_MAX) }?);
        let mut registry = registry::lock();
        let room = &registry.room(room)?.room;
        let outcome = match edge::span(lifetime_ms) {
            Some(lifetime) => room.publish_brief(message, lifetime),
            None => room.publish(message),
        };
        if outcome == Err(PublishError::Full) {
            room.hurry();
        }
        let number = outcome?;
        // SAFETY: the header's rule for pointers.
        unsafe { edge::out(ticket) }.into_iter().for_each(|ticket| _ = ticket.write(number));
        Ok(())
    })
}

/// Gives the room's next event, with its message in `buffer`. Read every room, even one where you only publish.
/// Only WOULD_BLOCK asks for another ROOM_READABLE. After ENDED it says END_OF_STREAM.
///
/// A message that is TOO_LARGE for the buffer stays the next, and the event has its `length`.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn moorline_room_recv(
    room: Room,
    event: *mut RoomEvent,
    buffer: *mut u8,
    capacity: usize,
) -> Status {
    call(|registry| {
        // SAFETY: the header's rule for pointers.
        let buffer = unsafe { edge::shared_size(event, RoomEvent::SIZE_MIN).and(edge::room(buffer, capacity)) }?;
        // SAFETY: the same.
        let give = |flat: &RoomEvent| unsafe { edge::write_sized(event, flat, RoomEvent::SIZE_MIN) };
        let entry = registry.room(room)?;
        entry.awaits_event = !entry.fetch();
        if let Some(player) = entry.present.pop_front() {
            return give(&RoomEvent::new(RoomEventKind::Present, &player, entry.position));
        }
        let Poll::Ready(unread) = &entry.unread else { return Err(WOULD_BLOCK) };
        let (flat, message, players) =
            RoomEvent::of(unread.as_ref().ok_or(Status::EndOfStream.because(""))?, entry.position);
        give(&flat)?;
        edge::fill(buffer, message)?;
        entry.present.extend(players.iter().cloned());
        entry.unread = Poll::Pending;
        Ok(())
    })
}

/// Asks for the fates of all messages so far, which may otherwise wait 10 s. Others hear a message at once either way.
/// Call it when a player waits to see "sent".
#[unsafe(no_mangle)]
pub extern "C" fn moorline_room_hurry(room: Room) -> Status {
    call(|registry| registry.room(room).map(|entry| entry.room.hurry()))
}

/// Leaves after all that was published. ENDED follows their fates.
#[unsafe(no_mangle)]
pub extern "C" fn moorline_room_leave(room: Room) -> Status {
    call(|registry| registry.room(room).map(|entry| entry.room.leave()))
}

/// If it has not ended, it leaves. An unknown fate still counts in its session's end.
#[unsafe(no_mangle)]
pub extern "C" fn moorline_room_free(room: Room) -> Status {
    call(|registry| {
        registry.room(room)?;
        registry.remove(room);
        Ok(())
    })
}
