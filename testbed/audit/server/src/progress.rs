//! How far a stream has been served, in the form that a successor gets.

use bytes::{Buf, BufMut, Bytes};

#[derive(Clone, Copy, Default, PartialEq)]
pub enum Stage {
    #[default]
    Serving,
    Finished,
    /// The sending half's outcome is in the record.
    Noted,
}

#[derive(Default)]
pub struct Progress {
    pub stage: Stage,
    /// The receiving half's end is in the record.
    pub has_read_all: bool,
    /// Ticks or downloads that have been offered.
    pub offered: u64,
    /// When the header was whole, in Unix time.
    pub began_ns: u64,
    pub header: Vec<u8>,
    pub unsent: Bytes,
}

impl Progress {
    pub fn encode(&self) -> Vec<u8> {
        let mut bytes = vec![self.stage as u8, self.has_read_all.into(), self.header.len() as u8];
        bytes.put_u64(self.offered);
        bytes.put_u64(self.began_ns);
        [&bytes[..], &self.header, &self.unsent].concat()
    }

    pub fn decode(mut bytes: Bytes) -> Self {
        let Ok(stage) = bytes.try_get_u8() else { return Self::default() };
        let stage = [Stage::Serving, Stage::Finished, Stage::Noted][usize::from(stage)];
        let has_read_all = bytes.get_u8() != 0;
        let (length, offered, began_ns) = (bytes.get_u8(), bytes.get_u64(), bytes.get_u64());
        Self { stage, has_read_all, offered, began_ns, header: bytes.split_to(length.into()).into(), unsent: bytes }
    }
}
