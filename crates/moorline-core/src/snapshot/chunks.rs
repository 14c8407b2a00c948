//! Bytes that several holders share pass once, and stay shared.
//!
//! The old process names a chunk by its address and length, and keeps it meanwhile, so that no other can get that name.
//! A holder's record has only references. So a chunk that was copied ahead also costs the freeze nothing.

use super::{Saved, load, load_bytes, load_record, save_bytes, save_record};
use crate::connection::Source;
use crate::wire::Reader;
use bytes::Bytes;
use std::cell::RefCell;
use std::collections::{BTreeMap, HashMap, VecDeque};
use std::sync::{Arc, PoisonError, RwLock};
use std::thread::LocalKey;

/// An address and a length.
type Name = (u64, u64);

const INLINE: u8 = 0;
const REFERENCE: u8 = 1;

thread_local! {
    /// Holders lie deep in a connection, and every `Saved` above them would have to pass these on.
    static EXPORTED: RefCell<Option<Exported>> = const { RefCell::new(None) };
    static IMPORTED: RefCell<Option<Chunks>> = const { RefCell::new(None) };
}

/// Keeps `value` in `place` while `work` runs.
fn lend<T, R>(place: &'static LocalKey<RefCell<Option<T>>>, value: &mut Option<T>, work: impl FnOnce() -> R) -> R {
    struct Loan<'a, T: 'static>(&'static LocalKey<RefCell<Option<T>>>, &'a mut Option<T>);
    impl<T> Drop for Loan<'_, T> {
        fn drop(&mut self) {
            *self.1 = self.0.take();
        }
    }
    place.set(value.take());
    let _loan = Loan(place, value);
    work()
}

/// The chunks that an old worker has named. None overlaps another.
#[derive(Default)]
pub(crate) struct Exported {
    by_address: BTreeMap<usize, Bytes>,
    /// Each must reach the successor before a reference to it is read.
    pub unwritten: VecDeque<Bytes>,
}

impl Exported {
    /// Whatever `save` saves has references.
    pub fn during<R>(&mut self, save: impl FnOnce() -> R) -> R {
        let mut loan = Some(std::mem::take(self));
        let saved = lend(&EXPORTED, &mut loan, save);
        *self = loan.unwrap_or_default();
        saved
    }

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

pub(crate) fn has_references() -> bool {
    EXPORTED.with_borrow(Option::is_some)
}

/// Saves a run of bytes, whose shared pieces become references. Call it only if [`has_references`].
pub(crate) fn save_pieces<'a>(pieces: impl Iterator<Item = Source<'a>>, out: &mut Vec<u8>) {
    EXPORTED.with_borrow_mut(|exported| {
        save_record(out, |out| {
            for piece in pieces {
                if let (Source::Shared(bytes), Some(exported)) = (&piece, &mut *exported) {
                    exported.cover(bytes, |name, offset, len| {
                        out.push(REFERENCE);
                        (name, (offset, len)).save(out);
                    });
                } else {
                    out.push(INLINE);
                    save_bytes(piece.as_slice(), out);
                }
            }
        });
    });
}

/// The chunks that a successor has been given. Clones share them.
#[derive(Clone, Default)]
pub struct Chunks(Arc<RwLock<HashMap<Name, Bytes>>>);

impl Chunks {
    /// Several workers may send the same one.
    pub(crate) fn insert(&self, address: u64, bytes: &[u8]) {
        let (name, bytes) = ((address, bytes.len() as u64), Bytes::copy_from_slice(bytes));
        self.0.write().unwrap_or_else(PoisonError::into_inner).entry(name).or_insert(bytes);
    }

    /// Whatever `load` loads may refer to these.
    pub(crate) fn during<R>(&self, load: impl FnOnce() -> R) -> R {
        lend(&IMPORTED, &mut Some(self.clone()), load)
    }

    fn part(&self, name: Name, offset: usize, len: usize) -> Option<Bytes> {
        let (chunks, end) = (self.0.read().unwrap_or_else(PoisonError::into_inner), offset.checked_add(len)?);
        chunks.get(&name).filter(|chunk| end <= chunk.len()).map(|chunk| chunk.slice(offset..end))
    }
}

/// Reads what [`save_pieces`] wrote.
pub(crate) fn load_pieces(from: &mut Reader<'_>, mut on_piece: impl FnMut(Source<'_>)) -> Option<()> {
    let from = &mut load_record(from)?;
    while !from.is_empty() {
        match from.u8()? {
            INLINE => on_piece(Source::Borrowed(load_bytes(from)?)),
            REFERENCE => {
                let (name, (offset, len)) = load(from)?;
                on_piece(Source::Shared(&IMPORTED.with_borrow(|chunks| chunks.as_ref()?.part(name, offset, len))?));
            }
            _ => return None,
        }
    }
    Some(())
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::{Rng, SeedableRng, rngs::StdRng};

    #[test]
    fn slices_that_overlap_in_any_way_pass_whole_and_each_byte_passes_once() {
        let mut rng = StdRng::seed_from_u64(0);
        let (all, mut exported, chunks) =
            (Bytes::from_iter((0..5000).map(|_| rng.random())), Exported::default(), Chunks::default());
        let mut passed = 0;
        for _ in 0..200 {
            let start = rng.random_range(0..4700);
            let (slice, mut saved, mut loaded) = (all.slice(start..start + rng.random_range(0..300)), vec![], vec![]);
            let pieces = [Source::Shared(&slice), Source::Borrowed(b"own")];
            exported.during(|| save_pieces(pieces.into_iter(), &mut saved));
            for chunk in exported.unwritten.drain(..) {
                chunks.insert(chunk.as_ptr().addr() as u64, &chunk);
                passed += chunk.len();
            }
            chunks.during(|| load_pieces(&mut Reader::new(&saved), |it| loaded.extend_from_slice(it.as_slice())));
            assert_eq!(loaded, [&slice[..], b"own"].concat());
        }
        assert!(passed <= all.len(), "{passed}");
    }
}
