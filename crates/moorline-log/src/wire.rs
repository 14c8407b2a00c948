//! What nodes say to each other, and what logs and queues hold. All of it is in postcard's format.
//!
//! Each direction of a link begins with [`MAGIC`] and [`VERSION`], and then has frames, each after its shard's number.

use crate::{Millis, RoomId, Row, Source};
use serde::{Deserialize, Serialize};
use serde_bytes::Bytes;

/// So that the middle of a link is never taken for its beginning.
pub(crate) const MAGIC: [u8; 7] = *b"moorlog";

/// Of everything in this file, of snapshots, and of the ledger's commands and rules. Copies that differ in those would diverge.
pub(crate) const VERSION: u8 = 2;

/// No offset, count or time gets this far, so sums of them cannot overflow. Greater ones are malformed.
pub(crate) const NUMBER_MAX: u64 = 1 << 62;

/// The most that one frame carries of a tape. Shards take turns on a link by frames.
pub(crate) const PIECE: usize = 16 << 10;

#[derive(Debug, Serialize, Deserialize)]
#[serde(bound(deserialize = "'de: 'a"))]
pub(crate) enum Frame<'a> {
    Ping,
    Pong,
    /// Goes ahead of the first frame of an epoch, so that nobody waits for the plan to spread.
    Row(Row),

    /// Asks the leader for the sender's feed, after that many items. `attempt` tells it from the feeds asked for before.
    Attach {
        epoch: u64,
        source: Source,
        attempt: u32,
        cursor: u64,
    },
    /// The next bytes of the sender's queue.
    Publish {
        source: Source,
        offset: u64,
        bytes: &'a Bytes,
    },
    /// The sender has had that many items.
    Fed {
        source: Source,
        cursor: u64,
    },

    /// The next bytes of the receiver's feed.
    Feed {
        attempt: u32,
        bytes: &'a Bytes,
    },
    /// The feed goes on after `cursor` items, of which `own` answered the receiver's records.
    Skip {
        attempt: u32,
        cursor: u64,
        own: u64,
    },

    /// The log's bytes from `offset`.
    Append {
        epoch: u64,
        offset: u64,
        commit: u64,
        bytes: &'a Bytes,
    },
    /// That gateway needs no item before `cursor`.
    Trim {
        epoch: u64,
        source: Source,
        cursor: u64,
    },
    /// The next bytes of a recruit's snapshot.
    Snapshot {
        epoch: u64,
        is_first: bool,
        bytes: &'a Bytes,
    },
    /// The sender has the whole state, and its log is the leader's up to `offset`.
    Ack {
        epoch: u64,
        offset: u64,
    },

    /// Asks the leader to show, by a commit, that the log is alive.
    Renew {
        source: Source,
    },
    /// It has, for the reader that attached with that `attempt`.
    Renewed {
        attempt: u32,
    },
}

/// What a gateway's queue holds.
#[derive(Serialize, Deserialize)]
pub(crate) struct Record<'a> {
    pub room: RoomId,
    #[serde(borrow)]
    pub command: &'a Bytes,
}

/// What a log holds.
#[derive(Serialize, Deserialize)]
#[serde(bound(deserialize = "'de: 'a"))]
pub(crate) enum Entry<'a> {
    /// Bytes of a gateway's queue, which need not be whole records, and which the log may have had before.
    Queued {
        at: Millis,
        source: Source,
        offset: u64,
        bytes: &'a Bytes,
    },
    Upkeep {
        at: Millis,
        record: Record<'a>,
    },
    /// That process has ended.
    Forget(Source),
}

/// What a feed holds.
#[derive(Serialize, Deserialize)]
pub(crate) struct Item<'a> {
    /// `None` if it answers the reader's oldest unanswered record, which names the room.
    pub room: Option<RoomId>,
    #[serde(borrow)]
    pub bytes: &'a Bytes,
}

/// As much of `bytes` as one frame takes.
pub(crate) fn piece(bytes: &[u8]) -> &[u8] {
    &bytes[..bytes.len().min(PIECE)]
}

pub(crate) fn put(value: &impl Serialize, out: &mut Vec<u8>) {
    postcard::serialize_with_flavor(value, Append(out)).expect("a vector takes any bytes");
}

/// Reads a value from the front of `bytes`, if all of it is there.
pub(crate) fn take<'a, T: Deserialize<'a>>(bytes: &mut &'a [u8]) -> Option<T> {
    let (value, rest) = postcard::take_from_bytes(bytes).ok()?;
    *bytes = rest;
    Some(value)
}

struct Append<'a>(&'a mut Vec<u8>);

impl postcard::ser_flavors::Flavor for Append<'_> {
    type Output = ();

    #[inline]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.0.push(byte);
        Ok(())
    }

    #[inline]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        match bytes {
            [byte] => self.0.push(*byte),
            _ => self.0.extend_from_slice(bytes),
        }
        Ok(())
    }

    fn finalize(self) -> postcard::Result<()> {
        Ok(())
    }
}
