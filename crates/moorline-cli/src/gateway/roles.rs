//! What each of a phone's streams is for, in few bytes, since every phone has one of these.

use super::ticker::Cadence;
use crate::harbor;
use bytes::{Buf, BufMut};
use moorline::{Member, StreamId, Turn};
use smallvec::SmallVec;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    Echo,
    Room,
    Tick,
    Download,
}

/// A role in the two top bits of a stream's ID, which QUIC leaves free (RFC 9000 2.1).
#[derive(Clone, Copy)]
struct Entry(u64);

impl Entry {
    const ID_BITS: u32 = 62;

    fn new(stream: StreamId, role: Role) -> Self {
        Self((role as u64) << Self::ID_BITS | stream.0)
    }

    fn stream(self) -> StreamId {
        StreamId(self.0 & ((1 << Self::ID_BITS) - 1))
    }

    fn role(self) -> Role {
        [Role::Echo, Role::Room, Role::Tick, Role::Download][(self.0 >> Self::ID_BITS) as usize]
    }
}

pub struct Download {
    pub stream: StreamId,
    pub left: u64,
    /// Where the next byte stands in the pattern.
    pub phase: u8,
    pub phone_is_done: bool,
}

/// The streams whose header has been read. A phone has about 8, so a search beats a map, and a
/// request that arrives whole, with its FIN, never gets an entry.
#[derive(Default)]
pub struct Roles {
    entries: SmallVec<[Entry; 8]>,
    rooms: SmallVec<[Member; 2]>,
    ticks: SmallVec<[Cadence; 1]>,
    #[expect(clippy::box_collection, reason = "few phones have any, and this takes one word")]
    downloads: Option<Box<Vec<Download>>>,
}

impl Roles {
    pub fn of(&self, stream: StreamId) -> Option<Role> {
        self.entries.iter().find(|entry| entry.stream() == stream).map(|entry| entry.role())
    }

    pub fn prefetch(&self) {
        if self.entries.spilled() {
            self.entries.iter().step_by(8).take(8).for_each(|entry| branches::prefetch_read_data::<_, 0>(entry));
        }
    }

    pub fn first(&self) -> Option<StreamId> {
        self.entries.first().map(|entry| entry.stream())
    }

    pub fn rooms(&self) -> impl Iterator<Item = &Member> {
        self.rooms.iter()
    }

    pub fn ticks(&self) -> impl Iterator<Item = (StreamId, Cadence)> {
        self.streams(Role::Tick).zip(self.ticks.iter().copied())
    }

    pub fn add_echo(&mut self, stream: StreamId) {
        self.entries.push(Entry::new(stream, Role::Echo));
    }

    pub fn add_tick(&mut self, stream: StreamId, cadence: Cadence) {
        self.entries.push(Entry::new(stream, Role::Tick));
        self.ticks.push(cadence);
    }

    pub fn add_room(&mut self, stream: StreamId, member: Member) {
        self.entries.push(Entry::new(stream, Role::Room));
        self.rooms.push(member);
    }

    pub fn add_download(&mut self, download: Download) {
        self.entries.push(Entry::new(download.stream, Role::Download));
        self.downloads.get_or_insert_default().push(download);
    }

    /// Members, cadences and downloads are in this order, so the first two need no IDs of their own.
    pub fn streams(&self, role: Role) -> impl Iterator<Item = StreamId> {
        self.entries.iter().filter(move |entry| entry.role() == role).map(|entry| entry.stream())
    }

    fn place(&self, role: Role, stream: StreamId) -> Option<usize> {
        self.streams(role).position(|other| other == stream)
    }

    pub fn room(&self, stream: StreamId) -> Option<&Member> {
        self.rooms.get(self.place(Role::Room, stream)?)
    }

    pub fn take_room(&mut self, stream: StreamId) -> Option<Member> {
        let member = self.rooms.remove(self.place(Role::Room, stream)?);
        self.entries.retain(|entry| entry.stream() != stream);
        Some(member)
    }

    pub fn download(&mut self, stream: StreamId) -> Option<&mut Download> {
        self.downloads.as_mut()?.iter_mut().find(|download| download.stream == stream)
    }

    /// Drops all that belongs to a stream, and returns the role that it had.
    pub fn remove(&mut self, stream: StreamId) -> Option<Role> {
        let role = self.of(stream)?;
        self.take_room(stream);
        self.place(Role::Tick, stream).map(|place| self.ticks.remove(place));
        self.entries.retain(|entry| entry.stream() != stream);
        self.downloads.take_if(|downloads| {
            downloads.retain(|download| download.stream != stream);
            downloads.is_empty()
        });
        Some(role)
    }

    /// Each entry, and then what its role needs. Later releases must read this, and earlier ones what they write.
    pub fn save(&self, out: &mut Vec<u8>, origin_ms: u64) {
        out.reserve(16 * self.entries.len());
        self.streams(Role::Echo).for_each(|stream| out.put_u64(Entry::new(stream, Role::Echo).0));
        for (stream, member) in self.streams(Role::Room).zip(&self.rooms) {
            out.put_u64(Entry::new(stream, Role::Room).0);
            out.put_u64(member.group().name());
        }
        for (stream, Cadence { start_ms, period_ms, size }) in self.ticks() {
            out.put_u64(Entry::new(stream, Role::Tick).0);
            out.put_u64(start_ms.wrapping_sub(origin_ms));
            out.put_u32(period_ms);
            out.put_u16(size);
        }
        for &Download { stream, left, phase, phone_is_done } in self.downloads.iter().flat_map(|all| all.iter()) {
            out.put_u64(Entry::new(stream, Role::Download).0);
            out.put_u64(left);
            out.put_slice(&[phase, phone_is_done.into()]);
        }
    }

    pub fn restore(&mut self, connection: &mut Turn<'_>, mut from: &[u8], origin_ms: u64) -> anyhow::Result<()> {
        while !from.is_empty() {
            let entry = Entry(from.try_get_u64()?);
            let stream = entry.stream();
            match entry.role() {
                Role::Echo => self.add_echo(stream),
                Role::Room => self.add_room(stream, connection.rejoin(stream, from.try_get_u64()?)),
                Role::Tick => {
                    let (start_ms, period_ms, size) = (from.try_get_u64()?, from.try_get_u32()?, from.try_get_u16()?);
                    anyhow::ensure!(harbor::is_valid_tick(period_ms, size), "its tick is out of range");
                    self.add_tick(stream, Cadence { start_ms: start_ms.wrapping_add(origin_ms), period_ms, size });
                }
                Role::Download => {
                    let (left, phase, is_done) = (from.try_get_u64()?, from.try_get_u8()?, from.try_get_u8()?);
                    self.add_download(Download { stream, left, phase, phone_is_done: is_done != 0 });
                }
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_removed_stream_takes_only_its_own_state_with_it() {
        let last = StreamId((1 << 62) - 4);
        let mut roles = Roles::default();
        roles.add_echo(StreamId(0));
        roles.add_tick(StreamId(4), Cadence { start_ms: 0, period_ms: 1, size: 16 });
        roles.add_download(Download { stream: last, left: 9, phase: 0, phone_is_done: false });

        assert_eq!(roles.remove(StreamId(0)), Some(Role::Echo));
        assert_eq!(
            [StreamId(0), StreamId(4), last].map(|id| roles.of(id)),
            [None, Some(Role::Tick), Some(Role::Download)]
        );
        assert_eq!(roles.download(last).map(|download| download.left), Some(9));

        assert_eq!([roles.remove(last), roles.remove(last)], [Some(Role::Download), None]);
        assert!(roles.downloads.is_none());
    }
}
