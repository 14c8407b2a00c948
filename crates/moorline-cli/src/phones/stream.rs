//! One Harbor stream at the phone: what waits to be written, and what is owed in return.

use super::check::download::DownloadCheck;
use super::check::echo::EchoCheck;
use super::check::room::{RoomCheck, RoomSlot};
use super::check::tick::TickCheck;
use super::check::{Checked, Finding, Wrong};
use super::clock::{MS, Micros};
use super::workload::Kind;
use crate::harbor::{Header, framed_len};
use moorline::{Direction, StreamId, Turn};
use moorline_rooms::Room;

pub enum Check {
    Echo(EchoCheck),
    /// Boxed because it is the largest, and most streams are of other kinds.
    Room(Box<RoomCheck>),
    Tick(TickCheck),
    Download(DownloadCheck),
}

#[derive(PartialEq, Eq)]
enum Fin {
    No,
    Wanted,
    Sent,
}

/// A session's room, in place of a QUIC stream.
pub struct Seat {
    pub room: Room,
    /// It has come from an earlier connection, and is not back yet.
    pub is_resuming: bool,
}

pub struct Stream {
    pub check: Check,
    pub seat: Option<Seat>,
    pub opened: Micros,
    /// When bytes last arrived, or `opened`.
    pub heard: Micros,
    /// Bytes that QUIC has not accepted yet, from `backlog_start` on.
    backlog: Vec<u8>,
    backlog_start: usize,
    fin: Fin,
}

/// Where a stream is: in the connection, and in its population's list.
#[derive(Clone, Copy)]
pub struct StreamAt {
    /// `None` while the stream waits for the gateway to allow another.
    pub id: Option<StreamId>,
    pub source: u16,
}

impl Stream {
    pub fn echo(key: u64, now: Micros) -> Self {
        Self::new(Check::Echo(EchoCheck::new(key)), Header::Echo, now)
    }

    pub fn room(slot: RoomSlot, gateway: usize, accountable: bool, now: Micros) -> Self {
        Self::new(
            Check::Room(Box::new(RoomCheck::new(slot, accountable).on(gateway))),
            Header::Room { room: slot.room.id },
            now,
        )
    }

    /// Has a room's messages go by a session's `room`, if there is one.
    pub fn carried_by(self, room: Option<Room>) -> Self {
        match room {
            Some(room) => Self { seat: Some(Seat { room, is_resuming: false }), backlog: Vec::new(), ..self },
            None => self,
        }
    }

    pub fn tick(period_ms: u32, size: u16, now: Micros) -> Self {
        let check = TickCheck::new(Micros::from(period_ms) * MS, size.into());
        Self::new(Check::Tick(check), Header::Tick { period_ms, size }, now)
    }

    pub fn download(length: u64, now: Micros) -> Self {
        Self::new(Check::Download(DownloadCheck::new(length)), Header::Download { length }, now)
    }

    fn new(check: Check, header: Header, now: Micros) -> Self {
        let mut backlog = Vec::new();
        header.write(&mut backlog);
        Self { check, seat: None, opened: now, heard: now, backlog, backlog_start: 0, fin: Fin::No }
    }

    pub fn kind(&self) -> Kind {
        match self.check {
            Check::Echo(_) => Kind::Echo,
            Check::Room(_) => Kind::Room,
            Check::Tick(_) => Kind::Tick,
            Check::Download(_) => Kind::Download,
        }
    }

    pub fn backlog(&self) -> usize {
        self.backlog.len() - self.backlog_start
    }

    pub fn is_joining(&self) -> bool {
        matches!(&self.check, Check::Room(room) if !room.joined())
            || self.seat.as_ref().is_some_and(|seat| seat.is_resuming)
    }

    pub fn is_leaving(&self) -> bool {
        matches!(&self.check, Check::Room(room) if room.is_leaving())
    }

    /// Returns false unless it is in a room.
    pub fn leave_room(&mut self) -> bool {
        let Check::Room(room) = &mut self.check else { return false };
        let is_member = room.joined() && self.fin == Fin::No;
        if is_member {
            room.leave();
            self.finish();
        }
        is_member
    }

    pub fn compose(&mut self, len: usize, scheduled: Micros) {
        self.backlog.drain(..std::mem::take(&mut self.backlog_start));
        self.backlog.reserve(len + 2);
        match &mut self.check {
            Check::Echo(echo) => echo.compose(len, scheduled, &mut self.backlog),
            Check::Room(room) => room.compose(len, scheduled, &mut self.backlog),
            Check::Tick(_) | Check::Download(_) => {}
        }
    }

    pub fn finish(&mut self) {
        if self.fin == Fin::No {
            self.fin = Fin::Wanted;
        }
    }

    pub fn sent_fin(&self) -> bool {
        self.fin == Fin::Sent
    }

    /// Hands QUIC as much as it will take. A stopped stream is reported by an event, not here.
    pub fn write(&mut self, connection: &mut Turn<'_>, place: &mut StreamAt) {
        if self.seat.is_some() {
            return self.publish();
        }
        place.id = place.id.or_else(|| connection.open_stream(Direction::Bidirectional));
        let Some(id) = place.id else { return };
        if self.backlog() > 0 {
            self.backlog_start += connection.send(id, &self.backlog[self.backlog_start..]).unwrap_or(0);
        }
        if self.backlog() == 0 {
            (self.backlog, self.backlog_start) = (Vec::new(), 0);
            if self.fin == Fin::Wanted && connection.finish(id).is_ok() {
                self.fin = Fin::Sent;
            }
        }
    }

    fn publish(&mut self) {
        let Some(Seat { room, .. }) = &self.seat else { return };
        while let Some(len) = framed_len(&self.backlog[self.backlog_start..]) {
            if room.publish(self.backlog[self.backlog_start..][2..len].to_vec()).is_err() {
                return;
            }
            self.backlog_start += len;
        }
        if self.fin == Fin::Wanted {
            room.leave();
            self.fin = Fin::Sent;
        }
    }

    /// Checks the next bytes, and with `fin` that nothing is missing.
    pub fn feed(&mut self, bytes: &[u8], fin: bool, findings: &mut Vec<Finding>) -> Checked {
        match &mut self.check {
            Check::Echo(echo) => echo.feed(bytes, findings),
            Check::Room(room) => room.feed(bytes, findings),
            Check::Tick(tick) => tick.feed(bytes, findings),
            Check::Download(download) => download.feed(bytes),
        }?;
        match &self.check {
            _ if !fin => Ok(()),
            Check::Download(download) => download.finish(),
            _ if !self.sent_fin() => Err(Wrong::EarlyFin),
            Check::Echo(echo) => echo.finish(),
            Check::Room(room) => room.finish(),
            Check::Tick(tick) => tick.finish(),
        }
    }

    /// What the gateway still owes, given that phones stopped sending at `cutoff`.
    pub fn owed(&self, cutoff: Micros) -> Option<&'static str> {
        match &self.check {
            Check::Echo(echo) if echo.oldest().is_some() => Some("echo"),
            Check::Room(_) if self.is_joining() => Some("room_join"),
            Check::Room(room) if room.missing() > 0 => Some("room"),
            Check::Tick(tick) if self.heard + tick.period < cutoff => Some("tick"),
            Check::Download(_) => Some("download"),
            _ => (self.fin != Fin::No).then_some("fin"),
        }
    }

    /// Whether something that was due before `cutoff` seems not to have happened.
    pub fn looks_stuck(&self, cutoff: Micros) -> bool {
        match &self.check {
            Check::Echo(echo) => {
                echo.oldest().is_some_and(|at| at < cutoff) || self.fin != Fin::No && self.heard < cutoff
            }
            Check::Room(room) if room.unheard_since().is_some_and(|at| at < cutoff) => true,
            Check::Room(_) | Check::Download(_) => self.heard < cutoff && self.owed(cutoff).is_some(),
            Check::Tick(_) => self.owed(cutoff).is_some(),
        }
    }
}
