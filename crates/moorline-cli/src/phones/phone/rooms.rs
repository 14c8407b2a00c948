//! A phone's rooms under `--rooms`, where its session carries them from one connection to the next.

use super::reading::End;
use super::{Order, Phone};
use crate::phones::check::Wrong;
use crate::phones::clock::{Micros, SECOND};
use crate::phones::failover;
use crate::phones::results::stats::Group;
use crate::phones::stream::{Stream, StreamAt};
use moorline::{ConnectionRef, Turn};
use moorline_rooms::{Event, Fate, GapCause};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::task::{Context, Poll, Wake, Waker};

/// What every room keeps, however much is said in it.
const HISTORY_MIN: Micros = 10 * SECOND;

/// How a room's events get the phone a turn.
pub struct Bell {
    connection: ConnectionRef,
    is_rung: AtomicBool,
}

impl Wake for Bell {
    fn wake(self: Arc<Self>) {
        if !self.is_rung.swap(true, SeqCst) {
            _ = self.connection.message(Box::new(Order::Hear));
        }
    }
}

impl Phone {
    /// Takes up the rooms that its role's last connection had.
    pub(super) fn resume_rooms(&mut self, connection: &Turn<'_>) {
        self.bell = Some(Arc::new(Bell { connection: connection.handle(), is_rung: AtomicBool::new(false) }));
        for (place, stream) in failover::take_rooms(self.world, self.role) {
            self.places.push(place);
            self.streams.push(stream);
        }
    }

    /// Leaves its rooms to the next connection.
    pub(super) fn keep_rooms(&mut self) {
        let all = std::mem::take(&mut self.places).into_iter().zip(std::mem::take(&mut self.streams));
        let mut rooms: Vec<(StreamAt, Stream)> = all.filter(|(_, stream)| stream.seat.is_some()).collect();
        rooms.iter_mut().flat_map(|(_, stream)| &mut stream.seat).for_each(|seat| seat.is_resuming = true);
        failover::keep_rooms(self.world, self.role, rooms);
    }

    pub(super) fn ring(&self) {
        self.bell.clone().into_iter().for_each(Wake::wake);
    }

    pub(super) fn hear_rooms(&mut self, connection: &mut Turn<'_>) {
        let Some(bell) = self.bell.clone().filter(|_| self.reads()) else { return };
        bell.is_rung.store(false, SeqCst);
        let (waker, mut index) = (Waker::from(bell), 0);
        while let Some(stream) = self.streams.get(index) {
            match stream.seat.as_ref().map(|seat| seat.room.poll_next(&mut Context::from_waker(&waker))) {
                Some(Poll::Ready(Some(event))) => self.on_event(connection, index, event),
                _ => index += 1,
            }
        }
    }

    /// The room's check takes what Harbor's stream would have carried.
    fn on_event(&mut self, connection: &mut Turn<'_>, index: usize, event: Event) {
        use moorline_rooms::End::{Closed, Disconnected, Left};
        if let (Event::Entered { .. } | Event::Back, Some(seat)) = (&event, &mut self.streams[index].seat) {
            seat.is_resuming = false;
        }
        match event {
            Event::Entered { .. } => self.read(connection, index, &[0, 0], false),
            Event::Message { message, .. } => {
                self.read(connection, index, &[&(message.len() as u16).to_be_bytes(), &message[..]].concat(), false);
            }
            Event::Back => {
                self.count(connection, Group::Activity, "rooms_resumed");
                self.advance(connection);
            }
            Event::Fate { fate: Fate::Confirmed, .. } => self.write(connection, index),
            Event::Fate { fate: Fate::Unknown, .. } if self.may_lose_logs() => {
                self.count(connection, Group::ExpectedEnd, "unknown_fate_after_lost_log");
            }
            Event::Fate { fate, .. } => {
                self.report(connection, Group::Wrong, format!("room_fate_{fate:?}").to_lowercase(), "not confirmed");
            }
            Event::Gap { cause: GapCause::LogLost, .. } if self.may_lose_logs() => {
                self.end_stream(connection, index, End::Gap("gap_after_lost_log"));
            }
            Event::Gap { cause: GapCause::HistoryGone, .. } if self.may_outlast_history() => {
                self.end_stream(connection, index, End::Gap("gap_after_long_outage"));
            }
            Event::Gap { .. } => self.end_stream(connection, index, End::Wrong(Wrong::Gap)),
            Event::Ended(Left) => self.read(connection, index, &[], true),
            // The connection's own end is judged.
            Event::Ended(Closed | Disconnected(_)) => {}
            Event::Ended(end) => self.report(connection, Group::UnexpectedReset, "room_ended".into(), end),
            _ => {}
        }
    }

    /// A lone gateway's rooms end with it, and the next gateway has others. A cluster must keep them.
    fn may_lose_logs(&self) -> bool {
        let setting = &self.world.setting;
        let has_been_out = self.world.targets.iter().any(|target| target.history.lock().was_out_since(0));
        !setting.is_cluster && (has_been_out || setting.expect_outages || !self.dark().is_empty())
    }

    fn may_outlast_history(&self) -> bool {
        let is_long = |cut: &Range<Micros>| cut.end - cut.start >= HISTORY_MIN / 2;
        is_long(&self.dark()) || self.world.targets.iter().any(|it| it.history.lock().pauses.iter().any(is_long))
    }
}
