//! Every live handle. The host holds only numbers, so nothing that it passes, in any order, can reach freed memory.

use crate::client::ClientEntry;
use crate::connection::ConnectionEntry;
use crate::edge;
use crate::failover::FailoverEntry;
use crate::request::RequestEntry;
use crate::room::RoomEntry;
use crate::session::SessionEntry;
use crate::status::{Failure, Result, Status};
use crate::stream::StreamEntry;
use slotmap::{DefaultKey, Key, KeyData, SlotMap};
use std::sync::{LazyLock, Mutex, MutexGuard, PoisonError};

/// A socket, with its connections.
pub type Client = u64;
pub type Connection = u64;
pub type Stream = u64;
/// The dialling of a list of servers.
pub type Failover = u64;
/// A player's tie to whichever gateway works.
pub type Session = u64;
/// A member's place in a room, which outlives connections.
pub type Room = u64;
pub type Request = u64;

const BAD_HANDLE: Failure = Status::BadHandle.because("the handle is 0, was freed, or is of another kind");

pub enum Object {
    Client(Box<ClientEntry>),
    Connection(Box<ConnectionEntry>),
    Stream(StreamEntry),
    Failover(FailoverEntry),
    Session(Box<SessionEntry>),
    Room(Box<RoomEntry>),
    Request(RequestEntry),
}

/// Each object with its parent's handle.
#[derive(Default)]
pub struct Registry(SlotMap<DefaultKey, (u64, Object)>);

static REGISTRY: LazyLock<Mutex<Registry>> = LazyLock::new(Mutex::default);

pub fn lock() -> MutexGuard<'static, Registry> {
    REGISTRY.lock().unwrap_or_else(PoisonError::into_inner)
}

/// The body of an exported function that works on the registry.
pub fn call(body: impl FnOnce(&mut Registry) -> Result) -> Status {
    edge::call(|| body(&mut lock()))
}

impl Registry {
    /// `make` is given the new handle.
    pub fn insert(&mut self, parent: u64, make: impl FnOnce(u64) -> Object) -> u64 {
        self.0.insert_with_key(|key| (parent, make(key.data().as_ffi()))).data().as_ffi()
    }

    pub fn get(&mut self, handle: u64) -> Option<&mut Object> {
        // Reading a key mends some numbers that were never one.
        let key = Some(KeyData::from_ffi(handle)).filter(|key| key.as_ffi() == handle)?;
        self.0.get_mut(key.into()).map(|(_, object)| object)
    }

    pub fn client(&mut self, handle: Client) -> Result<&mut ClientEntry> {
        if let Some(Object::Client(client)) = self.get(handle) { Ok(client) } else { Err(BAD_HANDLE) }
    }

    pub fn connection(&mut self, handle: Connection) -> Result<&mut ConnectionEntry> {
        if let Some(Object::Connection(connection)) = self.get(handle) { Ok(connection) } else { Err(BAD_HANDLE) }
    }

    pub fn stream(&mut self, handle: Stream) -> Result<&mut StreamEntry> {
        if let Some(Object::Stream(stream)) = self.get(handle) { Ok(stream) } else { Err(BAD_HANDLE) }
    }

    pub fn failover(&mut self, handle: Failover) -> Result<&mut FailoverEntry> {
        if let Some(Object::Failover(failover)) = self.get(handle) { Ok(failover) } else { Err(BAD_HANDLE) }
    }

    pub fn session(&mut self, handle: Session) -> Result<&mut SessionEntry> {
        if let Some(Object::Session(session)) = self.get(handle) { Ok(session) } else { Err(BAD_HANDLE) }
    }

    pub fn room(&mut self, handle: Room) -> Result<&mut RoomEntry> {
        if let Some(Object::Room(room)) = self.get(handle) { Ok(room) } else { Err(BAD_HANDLE) }
    }

    pub fn request(&mut self, handle: Request) -> Result<&mut RequestEntry> {
        if let Some(Object::Request(request)) = self.get(handle) { Ok(request) } else { Err(BAD_HANDLE) }
    }

    pub fn children(&self, parent: u64) -> Vec<u64> {
        self.0.iter().filter(|(_, entry)| entry.0 == parent).map(|(key, _)| key.data().as_ffi()).collect()
    }

    /// Drops the object's descendants, and returns the object.
    pub fn remove(&mut self, handle: u64) -> Option<Object> {
        let (_, object) = self.0.remove(KeyData::from_ffi(handle).into())?;
        if !matches!(object, Object::Stream(_) | Object::Room(_) | Object::Request(_)) {
            self.children(handle).into_iter().for_each(|child| drop(self.remove(child)));
        }
        Some(object)
    }
}
