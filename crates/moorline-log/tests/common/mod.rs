//! A room for tests, whose items show any disagreement between copies.

use moorline_log::{Effects, Kept, Millis, Room, Source, Step, Sweep};
use serde::{Deserialize, Serialize};
use std::collections::VecDeque;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Act {
    Join,
    Say,
    Leave,
    /// From the room's upkeep.
    Drop(Source),
}

/// Padding may follow it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Command {
    pub id: u64,
    pub act: Act,
}

/// What the source and every reader are told of a command. The command's padding follows it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Told {
    pub command: Command,
    pub log: u64,
    pub index: u64,
    pub now: Millis,
    /// The room's count of commands, and their digest.
    pub count: u64,
    pub digest: u64,
    pub padding: usize,
}

pub fn digest(before: u64, id: u64) -> u64 {
    (before ^ id).wrapping_mul(0x9e37_79b9_7f4a_7c15).rotate_left(23) ^ 1
}

#[derive(Default, Serialize, Deserialize)]
pub struct Chain {
    count: u64,
    digest: u64,
    readers: Vec<Source>,
    /// Only the lengths, which stand for the bytes.
    history: VecDeque<(Millis, usize)>,
    history_bytes: usize,
}

impl Room for Chain {
    /// How long history is kept.
    type Settings = Millis;

    fn new(_: &Step) -> Self {
        Self::default()
    }

    fn apply(&mut self, step: &Step, command: &[u8], _: &Millis, effects: &mut Effects) {
        let (command, padding) = postcard::take_from_bytes::<Command>(command).unwrap();
        (self.count, self.digest) = (self.count + 1, digest(self.digest, command.id));
        let (Step { log, index, now, source, .. }, Self { count, digest, .. }) = (*step, &*self);
        let told = Told { command, log, index, now, count: *count, digest: *digest, padding: padding.len() };
        let outsider = source.filter(|source| !self.readers.contains(source));
        effects.tell(self.readers.iter().copied().chain(outsider), |out| {
            postcard::to_io(&told, &mut *out).unwrap();
            out.extend_from_slice(padding);
        });
        match command.act {
            Act::Join => {
                self.readers.extend(outsider);
                // Stands for a replay, whose length differs between copies.
                effects.tell(source, |out| out.resize(out.len() + self.history_bytes.min(50_000), 0));
            }
            Act::Say => {
                self.history.push_back((now, padding.len()));
                self.history_bytes += padding.len();
            }
            Act::Leave => self.readers.retain(|&reader| Some(reader) != source),
            Act::Drop(gone) => self.readers.retain(|&reader| reader != gone),
        }
    }

    fn upkeep(&self, &Sweep { silence, .. }: &Sweep<'_>, command: &mut Vec<u8>) {
        if let Some(&gone) = self.readers.iter().find(|&&reader| silence(reader) > 10_000) {
            postcard::to_io(&Command { id: 0, act: Act::Drop(gone) }, command).unwrap();
        }
    }

    fn trim(&mut self, &Sweep { now, rations, .. }: &Sweep<'_>, kept: &Millis) -> Kept {
        while let Some((_, length)) = self.history.pop_front_if(|(at, _)| {
            let age = now.saturating_sub(*at);
            age >= *kept || self.history_bytes > if age >= 5000 { 16 * rations.old_len } else { rations.recent_len }
        }) {
            self.history_bytes -= length;
        }
        Kept { old_len: self.history_bytes / 16, recent_len: self.history_bytes, ..Kept::default() }
    }

    fn is_over(&self) -> bool {
        self.readers.is_empty()
    }

    fn bytes_held(&self) -> usize {
        self.history_bytes
    }

    fn save(&self, out: &mut Vec<u8>) {
        postcard::to_io(self, &mut *out).unwrap();
        out.resize(out.len() + self.history_bytes.min(100_000), 0);
    }

    fn restore(bytes: &[u8]) -> Option<Self> {
        postcard::from_bytes(bytes).ok()
    }
}
