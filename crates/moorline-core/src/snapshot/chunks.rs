//! Bytes that several holders share pass once, and stay shared.
//!
//! The old process names a chunk by its address and length, and keeps it meanwhile, so that no other can get that name.
//! A holder's record has only references. So a chunk that was copied ahead also costs the freeze nothing.

use super::schema::{Gathered, Piece};
use super::{Loading, Saving};
use crate::source::Source;
use bytes::Bytes;
use std::collections::{BTreeMap, HashMap, VecDeque};
use std::sync::{Arc, PoisonError, RwLock};

/// An address and a length.
type Name = (u64, u64);

/// The chunks that an old worker has named. None overlaps another.
#[derive(Default)]
pub(crate) struct Exported {
    by_address: BTreeMap<usize, Bytes>,
    /// Each must reach the successor before a reference to it is read.
    pub unwritten: VecDeque<Bytes>,
}

impl Exported {
    /// Names those parts of `bytes` that have no name yet, and tells each part's name, and its offset and length there.
    pub fn cover(&mut self, bytes: &Bytes, mut on_part: impl FnMut(Name, usize, usize)) {
        let start = bytes.as_ptr().addr();
        let (mut at, end) = (start, start + bytes.len());
        while at < end {
            let before = self.by_address.range(..=at).next_back().map(|(&address, chunk)| (address, chunk.len()));
            let (address, len) = before.filter(|(address, len)| at < address + len).unwrap_or_else(|| {
                let until = self.by_address.range(at..end).next().map_or(end, |(&next, _)| next);
                let chunk = bytes.slice(at - start..until - start);
                self.unwritten.push_back(chunk.clone());
                self.by_address.insert(at, chunk);
                (at, until - at)
            });
            let until = end.min(address + len);
            on_part((address as u64, len as u64), at - address, until - at);
            at = until;
        }
    }
}

impl Saving<'_> {
    /// Shared bytes become references, if chunks pass at all.
    pub fn pieces<'a>(&mut self, sources: impl Iterator<Item = Source<'a>>) -> Vec<Piece<'a>> {
        let mut pieces = Vec::new();
        for source in sources.filter(|source| !source.as_slice().is_empty()) {
            let own: &[u8] = match (source, &mut self.chunks) {
                (Source::Shared(bytes), Some(chunks)) => {
                    chunks.cover(bytes, |(address, chunk_len), offset, len| {
                        pieces.push(Piece::Shared { address, chunk_len, offset: offset as u64, len: len as u64 });
                    });
                    continue;
                }
                (Source::Shared(bytes), None) => bytes,
                (Source::Borrowed(bytes), _) => bytes,
            };
            match pieces.last_mut() {
                Some(Piece::Own { bytes }) => bytes.0.push(own),
                _ => pieces.push(Piece::Own { bytes: Gathered([own].into()) }),
            }
        }
        pieces
    }
}

impl Loading<'_> {
    /// Shows the pieces' bytes in their order. `None` if a chunk is missing.
    pub fn read_pieces(&self, pieces: &[Piece<'_>], mut on_bytes: impl FnMut(Source<'_>)) -> Option<()> {
        for piece in pieces {
            match *piece {
                Piece::Own { ref bytes } => bytes.0.iter().for_each(|part| on_bytes(Source::Borrowed(part))),
                Piece::Shared { address, chunk_len, offset, len } => {
                    on_bytes(Source::Shared(&self.chunks?.part((address, chunk_len), offset, len)?));
                }
                Piece::Unknown => return None,
            }
        }
        Some(())
    }
}

/// The chunks that a successor has been given. Clones share them.
#[derive(Clone, Default)]
pub(crate) struct Chunks(Arc<RwLock<HashMap<Name, Bytes>>>);

impl Chunks {
    /// Several workers may send the same one.
    pub fn insert(&self, address: u64, bytes: &[u8]) {
        let (name, bytes) = ((address, bytes.len() as u64), Bytes::copy_from_slice(bytes));
        self.0.write().unwrap_or_else(PoisonError::into_inner).entry(name).or_insert(bytes);
    }

    fn part(&self, name: Name, offset: u64, len: u64) -> Option<Bytes> {
        let (chunks, end) = (self.0.read().unwrap_or_else(PoisonError::into_inner), offset.checked_add(len)?);
        chunks.get(&name).filter(|_| end <= name.1).map(|chunk| chunk.slice(offset as usize..end as usize))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Instant;
    use rand::{Rng, SeedableRng, rngs::StdRng};

    #[test]
    fn slices_that_overlap_in_any_way_pass_whole_and_each_byte_passes_once() {
        let mut rng = StdRng::seed_from_u64(0);
        let (all, mut exported, chunks) =
            (Bytes::from_iter((0..5000).map(|_| rng.random())), Exported::default(), Chunks::default());
        let mut passed = 0;
        for _ in 0..200 {
            let start = rng.random_range(0..4700);
            let (slice, mut loaded) = (all.slice(start..start + rng.random_range(0..300)), vec![]);
            let pieces = [Source::Shared(&slice), Source::Borrowed(b"own")];
            let saved = Saving { chunks: Some(&mut exported), ..Saving::at(Instant(0)) }.pieces(pieces.into_iter());
            for chunk in exported.unwritten.drain(..) {
                chunks.insert(chunk.as_ptr().addr() as u64, &chunk);
                passed += chunk.len();
            }
            let loading = Loading { chunks: Some(&chunks), ..Loading::at(Instant(0)) };
            loading.read_pieces(&saved, |it| loaded.extend_from_slice(it.as_slice())).unwrap();
            assert_eq!(loaded, [&slice[..], b"own"].concat());
        }
        assert!(passed <= all.len(), "{passed}");
    }
}
