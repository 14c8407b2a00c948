//! Shares records out among the new partitions, so that no two ever work on one slot.

use super::record::{self, Kind, Record};
use super::{SLOTS, Unfit};
use crate::Endpoint;
use crate::connection::Key;
use crate::snapshot::Writer;
use bytes::Buf;
use moorline_log::ledger::Histories;
use std::collections::BTreeMap;

#[derive(Clone, Copy, Default)]
struct Slot {
    /// Of its latest connection, or 0 if that has gone.
    tag: u64,
    /// The last one that was given a record of it.
    partition: Option<u16>,
}

/// The new endpoint's account of the records so far.
pub struct Sorter {
    endpoint: Endpoint,
    slots: Vec<Slot>,
    /// Records whose slot has changed partition, since its connection moved or another has taken it.
    held: BTreeMap<u32, Vec<u8>>,
    groups: Vec<Vec<u8>>,
    /// By stripe, until its rooms come.
    histories: BTreeMap<u8, Histories>,
    writer: Writer,
}

impl Sorter {
    /// For an endpoint that has a [`Heritage`](super::Heritage).
    pub fn new(endpoint: Endpoint) -> Self {
        Self {
            endpoint,
            slots: Vec::new(),
            held: BTreeMap::new(),
            groups: Vec::new(),
            histories: Default::default(),
            writer: Writer::local(),
        }
    }

    /// What the workers need to read their records.
    pub fn writer(&self) -> Writer {
        self.writer.clone()
    }

    /// Takes whole records, in the order of their writing. Appends to each worker's share what it must
    /// [import](crate::driver::Worker::import).
    pub fn sort(&mut self, mut records: &[u8], shares: &mut [Vec<u8>]) -> Result<(), Unfit> {
        while !records.is_empty() {
            let mut record = record::take(&mut records)?;
            match record.kind {
                _ if record.partition >= shares.len() => return Err(Unfit::Unreadable),
                Kind::Connection | Kind::Gone | Kind::Void | Kind::Post | Kind::Call => {
                    self.sort_by_slot(&record, shares)?
                }
                Kind::Datagram | Kind::ScopedDatagram => shares[record.partition].extend_from_slice(record.whole),
                Kind::Group => self.groups.push(record.body.to_vec()),
                Kind::Rooms => {
                    let stripe = record.body.try_get_u8()?;
                    let histories = self.histories.remove(&stripe).unwrap_or_default();
                    self.endpoint.restore_rooms(stripe, record.body, histories).ok_or(Unfit::Unreadable)?
                }
                Kind::Histories => {
                    let histories = self.histories.entry(record.body.try_get_u8()?).or_default();
                    while !record.body.is_empty() {
                        histories.add(record::take_bytes(&mut record.body)?).ok_or(Unfit::Unreadable)?;
                    }
                }
                Kind::Chunk => self.writer.chunks.insert(record.body.try_get_u64()?, record.body),
            }
        }
        Ok(())
    }

    fn sort_by_slot(&mut self, record: &Record<'_>, shares: &mut [Vec<u8>]) -> Result<(), Unfit> {
        let key @ Key { slot, tag } = record::take_key(&mut &*record.body)?;
        if slot >= SLOTS {
            return Err(Unfit::Unreadable);
        }
        self.slots.resize(self.slots.len().max(slot as usize + 1), Slot::default());
        let known = &mut self.slots[slot as usize];
        match (record.kind, known.partition.map(usize::from)) {
            (Kind::Connection, Some(former)) if former != record.partition => {
                record::put(&mut shares[former], Kind::Gone, former, |out| record::put_key(out, key));
                self.held.insert(slot, record.whole.to_vec());
                known.tag = tag;
            }
            (Kind::Connection, _) => {
                self.held.remove(&slot);
                shares[record.partition].extend_from_slice(record.whole);
                *known = Slot { tag, partition: Some(record.partition as u16) };
            }
            (kind, Some(owner)) if known.tag == tag => {
                shares[owner].extend_from_slice(record.whole);
                if kind == Kind::Gone {
                    self.held.remove(&slot);
                    known.tag = 0;
                }
            }
            // It was never copied, or the record of its slot's next connection came first.
            _ => {}
        }
        Ok(())
    }

    /// Appends the records that had to wait. Call it when the workers have imported all the others.
    pub fn release(&mut self, shares: &mut [Vec<u8>]) -> Result<(), Unfit> {
        let limit = self.endpoint.config().connections_max as usize;
        if self.slots.len() > limit && self.slots.iter().filter(|slot| slot.tag != 0).count() > limit {
            return Err(Unfit::Setting(format!(
                "the running server has more connections than this one's limit of {limit}"
            )));
        }
        let held = std::mem::take(&mut self.held);
        held.keys().for_each(|&slot| self.slots[slot as usize].partition = None);
        held.into_values().try_for_each(|record| self.sort(&record, shares))
    }

    /// Restores the groups and the free slots, when the freeze's records have been imported. Returns how many
    /// connections there are.
    pub fn finish(&mut self) -> Result<usize, Unfit> {
        debug_assert!(self.held.is_empty());
        self.groups.drain(..).try_for_each(|group| self.endpoint.restore_group(&self.writer, &group))?;
        let used = self.slots.iter().rposition(|slot| slot.tag != 0).map_or(0, |last| last + 1);
        let free = Vec::from_iter((0..used as u32).rev().filter(|&slot| self.slots[slot as usize].tag == 0));
        let connections = used - free.len();
        self.endpoint.directory().set_free_slots(used as u32, free);
        Ok(connections)
    }
}
