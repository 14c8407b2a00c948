//! What each of a phone's streams is for, in few bytes, since every phone has one of these.

use super::long_message::LongMessage;
use super::rooms::Room;
use moorline::StreamId;
use smallvec::SmallVec;
use std::sync::Arc;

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

/// What few phones have at any one time.
#[derive(Default)]
struct Transfers {
    downloads: Vec<Download>,
    long_messages: Vec<LongMessage>,
}

/// The streams whose header has been read. A phone has about 8, so a search beats a map, and a
/// request that arrives whole, with its FIN, never gets an entry.
#[derive(Default)]
pub struct Roles {
    entries: SmallVec<[Entry; 8]>,
    rooms: SmallVec<[(StreamId, Arc<Room>); 2]>,
    transfers: Option<Box<Transfers>>,
}

impl Roles {
    pub fn of(&self, stream: StreamId) -> Option<Role> {
        self.entries.iter().find(|entry| entry.stream() == stream).map(|entry| entry.role())
    }

    pub fn first(&self) -> Option<StreamId> {
        self.entries.first().map(|entry| entry.stream())
    }

    pub fn rooms(&self) -> impl Iterator<Item = &Room> {
        self.rooms.iter().map(|(_, room)| &**room)
    }

    pub fn add_echo(&mut self, stream: StreamId) {
        self.entries.push(Entry::new(stream, Role::Echo));
    }

    pub fn add_tick(&mut self, stream: StreamId) {
        self.entries.push(Entry::new(stream, Role::Tick));
    }

    pub fn add_room(&mut self, stream: StreamId, room: Arc<Room>) {
        self.entries.push(Entry::new(stream, Role::Room));
        self.rooms.push((stream, room));
    }

    pub fn add_download(&mut self, download: Download) {
        self.entries.push(Entry::new(download.stream, Role::Download));
        self.transfers.get_or_insert_default().downloads.push(download);
    }

    pub fn room(&self, stream: StreamId) -> Option<&Room> {
        self.rooms.iter().find(|(id, _)| *id == stream).map(|(_, room)| &**room)
    }

    pub fn download(&mut self, stream: StreamId) -> Option<&mut Download> {
        self.transfers.as_mut()?.downloads.iter_mut().find(|download| download.stream == stream)
    }

    pub fn keep_long_message(&mut self, message: LongMessage) {
        self.transfers.get_or_insert_default().long_messages.push(message);
    }

    pub fn take_long_message(&mut self, stream: StreamId) -> Option<LongMessage> {
        let messages = &mut self.transfers.as_mut()?.long_messages;
        let place = messages.iter().position(|message| message.stream() == stream)?;
        Some(messages.swap_remove(place))
    }

    /// Drops all that belongs to a stream, and returns the role that it had.
    pub fn remove(&mut self, stream: StreamId) -> Option<Role> {
        let place = self.entries.iter().position(|entry| entry.stream() == stream)?;
        self.rooms.retain(|(id, _)| *id != stream);
        self.transfers.take_if(|transfers| {
            transfers.downloads.retain(|download| download.stream != stream);
            transfers.long_messages.retain(|message| message.stream() != stream);
            transfers.downloads.is_empty() && transfers.long_messages.is_empty()
        });
        Some(self.entries.swap_remove(place).role())
    }
}

#[cfg(test)]
mod tests {
    use super::super::long_message::Budget;
    use super::*;

    #[test]
    fn a_removed_stream_takes_only_its_own_state_with_it() {
        let (last, budget) = (StreamId((1 << 62) - 4), Arc::new(Budget::new(8)));
        let mut roles = Roles::default();
        roles.add_echo(StreamId(0));
        roles.add_tick(StreamId(4));
        roles.add_download(Download { stream: last, left: 9, phase: 0, phone_is_done: false });
        roles.keep_long_message(LongMessage::start(&budget, StreamId(0), 8, b"a").unwrap());

        assert_eq!(roles.remove(StreamId(0)), Some(Role::Echo));
        assert!(LongMessage::start(&budget, StreamId(8), 8, b"").is_some());
        assert_eq!(
            [StreamId(0), StreamId(4), last].map(|id| roles.of(id)),
            [None, Some(Role::Tick), Some(Role::Download)]
        );
        assert_eq!(roles.download(last).map(|download| download.left), Some(9));

        assert_eq!([roles.remove(last), roles.remove(last)], [Some(Role::Download), None]);
        assert!(roles.transfers.is_none());
    }
}
