//! What a `recv_to_end` has read so far. No window bounds it, but it only grows, so most of it is copied ahead once.

use crate::sync::lock;
use std::io;
use std::sync::{Arc, Mutex, Weak};

const PIECE_LEN: usize = 256 << 10;

#[derive(Default)]
pub(in crate::handles) struct Gathered {
    pub bytes: Vec<u8>,
    /// The numbers of the attachments that have its first pieces.
    attached: Vec<u32>,
    is_listed: bool,
}

impl Gathered {
    /// Its attachments, and the bytes after them.
    pub(super) fn split(&self, version: u32) -> (&[u32], &[u8]) {
        let attached = if version > 1 && !self.bytes.is_empty() { &self.attached[..] } else { &[] };
        (attached, &self.bytes[attached.len() * PIECE_LEN..])
    }
}

/// Those that have a whole piece.
#[derive(Default)]
pub(super) struct Gatherings(Mutex<Vec<Weak<Mutex<Gathered>>>>);

impl Gatherings {
    pub fn on_grown(&self, gathered: &Arc<Mutex<Gathered>>) {
        let mut it = lock(gathered);
        if it.bytes.len() >= PIECE_LEN && !std::mem::replace(&mut it.is_listed, true) {
            let mut all = lock(&self.0);
            all.retain(|it| it.strong_count() > 0);
            all.push(Arc::downgrade(gathered));
        }
    }

    /// Sends a take-over's first attachments, and returns how many.
    pub fn copy_ahead(&self, send: &mut dyn FnMut(&[u8]) -> io::Result<()>) -> io::Result<u32> {
        let (all, mut next) = (Vec::from_iter(lock(&self.0).iter().filter_map(Weak::upgrade)), 0);
        for gathered in all {
            let pieces = {
                let mut gathered = lock(&gathered);
                gathered.attached.clear();
                gathered.bytes.len() / PIECE_LEN
            };
            for start in (0..pieces).map(|piece| piece * PIECE_LEN) {
                // The call may have returned its bytes meanwhile.
                let Some(piece) = lock(&gathered).bytes.get(start..start + PIECE_LEN).map(<[u8]>::to_vec) else {
                    break;
                };
                send(&piece)?;
                lock(&gathered).attached.push(next);
                next += 1;
            }
        }
        Ok(next)
    }
}
