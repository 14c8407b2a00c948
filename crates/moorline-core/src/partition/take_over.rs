//! A partition's connections as records for a successor, and a predecessor's records as its connections (Rule 9).

use super::Partition;
use super::schedule::Position;
use crate::connection::{Connection, Key, OwnedDatagram, Use};
use crate::keys::Steering;
use crate::take_over::Unfit;
use crate::take_over::record::{self, Kind};
use crate::{Code, Endpoint};
use bytes::{Buf, BufMut};
use std::collections::{BTreeSet, VecDeque};

/// The application's bytes are its handler's.
const IS_SAVED: u8 = 1;
/// The connection's queue takes no more operations.
const IS_CLOSED: u8 = 2;

/// The old partition's progress.
pub(super) struct Export {
    /// The successor's.
    steering: Steering,
    round: VecDeque<Position>,
    /// Slots whose connection could not be saved at its last change.
    left_behind: BTreeSet<u32>,
}

/// What the new partition keeps for the commit.
#[derive(Default)]
pub(super) struct Import {
    /// Slots whose connection no handler has claimed, or is void.
    to_close: BTreeSet<u32>,
}

impl Partition {
    pub(super) fn set_export(&mut self, steering: Option<Steering>) {
        self.connections.track_changes(steering.is_some());
        self.export =
            steering.map(|steering| Export { steering, round: VecDeque::new(), left_behind: BTreeSet::new() });
    }

    /// Returns how many connections the round has.
    pub(super) fn begin_round(&mut self) -> usize {
        let Some(export) = &mut self.export else { return 0 };
        export.round.extend(self.connections.take_changed());
        export.round.len()
    }

    /// Appends the next records, until `out` has `len` bytes. Returns whether the round goes on.
    pub(super) fn copy(&mut self, len: usize, out: &mut Vec<u8>) -> bool {
        let Self { export: Some(export), connections, cx, .. } = self else { return false };
        for key in connections.take_removed() {
            export.left_behind.remove(&key.slot);
            record::put(out, Kind::Gone, 0, |out| record::put_key(out, key));
        }
        let mut is_first = true;
        while out.len() < len && !export.round.is_empty() {
            connections.look_ahead(Use::Turn, std::mem::take(&mut is_first), |ahead| export.round.get(ahead).copied());
            let next = export.round.pop_front().and_then(|position| connections.take_for_copy(position));
            let Some((connection, stated)) = next else { continue };
            let (key, start) = (connection.key, out.len());
            let saved = record::put(out, Kind::Connection, connection.partition_under(cx, &export.steering), |out| {
                record::put_key(out, key);
                let flags = out.len();
                out.put_u8(if cx.endpoint().directory().is_open(key) { 0 } else { IS_CLOSED });
                out.put_u16(stated);
                if record::put_bytes(out, |out| connection.save_application(out)) {
                    out[flags] |= IS_SAVED;
                }
                connection.save(out)
            });
            if saved.is_ok() {
                export.left_behind.remove(&key.slot);
            } else {
                out.truncate(start);
                export.left_behind.insert(key.slot);
                record::put(out, Kind::Gone, 0, |out| record::put_key(out, key));
            }
        }
        !export.round.is_empty()
    }

    pub(super) fn left_behind(&self) -> usize {
        self.export.as_ref().map_or(0, |export| export.left_behind.len())
    }

    /// Applies what waits in the connections' queues. Returns whether there was anything.
    pub(super) fn apply_queues(&mut self) -> bool {
        self.collect_mail();
        let keys = self.connections.with_operations();
        keys.iter().for_each(|key| self.connections.with(&mut self.cx, key.slot, |_, _| {}));
        !keys.is_empty()
    }

    /// Appends this partition's share of the groups.
    pub(super) fn copy_groups(&self, out: &mut Vec<u8>) {
        let parts = (self.cx.partition..Endpoint::GROUP_PARTS).step_by(self.cx.partitions);
        parts.flat_map(|part| self.endpoint.groups_in(part)).for_each(|group| group.save(out));
    }

    /// Takes the datagrams that wait for a turn or for TLS.
    pub(super) fn take_unopened(&mut self, into: &mut Vec<OwnedDatagram>) {
        self.connections.take_all_deferred(into);
        self.intake.take_waiting(into);
    }

    /// Appends the last records: of the connections that were given something too late, and of `spool`.
    pub(super) fn copy_last(&mut self, spool: &[OwnedDatagram], out: &mut Vec<u8>) {
        self.collect_mail();
        for key in self.connections.with_operations() {
            record::put(out, Kind::Void, 0, |out| record::put_key(out, key));
        }
        let Some(export) = &self.export else { return };
        for datagram in spool {
            let partition = export.steering.partition_of_datagram(&datagram.bytes);
            record::put(out, Kind::Datagram, partition, |out| record::put_datagram(out, datagram));
        }
    }

    pub(super) fn import(&mut self, mut records: &[u8], spool: &mut Vec<OwnedDatagram>) -> Result<(), Unfit> {
        while !records.is_empty() {
            let record::Record { kind, mut body, .. } = record::take(&mut records)?;
            if kind == Kind::Datagram {
                spool.push(record::take_datagram(body)?);
                continue;
            }
            let key = record::take_key(&mut body)?;
            if kind == Kind::Void {
                self.import.to_close.insert(key.slot);
                continue;
            }
            self.import.to_close.remove(&key.slot);
            self.connections.discard(&mut self.cx, key.slot);
            if kind == Kind::Connection {
                self.restore(key, body)?;
            }
        }
        Ok(())
    }

    fn restore(&mut self, key: Key, mut body: &[u8]) -> Result<(), Unfit> {
        let (flags, stated, saved) = (body.try_get_u8()?, body.try_get_u16()?, record::take_bytes(&mut body)?);
        let (cx, tls) = (&mut self.cx, self.tls.as_ref().expect("only a server takes over"));
        let mut connection = Connection::load(cx, key, tls, body).map_err(|_| Unfit::Unreadable)?;
        connection.restore_hint(cx);
        self.endpoint.directory().adopt(key, cx.partition, flags & IS_CLOSED != 0);
        if flags & IS_SAVED != 0 {
            connection.restore_application(cx, saved);
        }
        if connection.lacks_application() {
            self.import.to_close.insert(key.slot);
        }
        let stated = cx.stated_allowance.take().unwrap_or(stated);
        self.connections.insert_restored(cx, connection, stated);
        Ok(())
    }

    /// The copies are this partition's connections from now on.
    pub(super) fn commit(&mut self) {
        self.is_disowned = false;
        for slot in std::mem::take(&mut self.import.to_close) {
            let error = Code::NO_ERROR.because("the server was replaced");
            self.connections.with(&mut self.cx, slot, |connection, cx| connection.fail(cx, error));
        }
    }

    /// Forgets every connection, with no word to its peer or its handler.
    pub(super) fn discard_all(&mut self) {
        self.connections.slots().into_iter().for_each(|slot| self.connections.discard(&mut self.cx, slot));
    }
}
