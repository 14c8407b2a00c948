//! An experiment: every stream's newest bytes are chained through one log for each thread, which is reused by age.
//! Nothing moves bytes out before they are overwritten, so it only shows what such a log could gain.
use std::cell::RefCell;
pub(super) const CAPACITY_MAX: usize = 16 << 10;
const LOG: usize = 48 << 20;
thread_local! { static BYTES: RefCell<(Vec<u8>, usize)> = const { RefCell::new((Vec::new(), 0)) }; }
#[derive(Debug, Default)]
pub(super) struct Ring {
    last: u32,
    len: u16,
    _same_size: [u64; 2],
}
impl Ring {
    #[inline(always)]
    pub fn len(&self) -> usize {
        self.len.into()
    }
    #[inline(always)]
    pub fn capacity(&self) -> usize {
        self.len()
    }
    #[inline(always)]
    pub fn prefetch(&self) {}
    #[inline(always)]
    pub fn push(&mut self, bytes: &[u8]) {
        BYTES.with_borrow_mut(|(log, at)| {
            if *at + bytes.len() + 4096 > log.len() {
                log.resize(LOG, 0);
                *at = 0;
            }
            let record = &mut log[*at..][..8 + bytes.len()];
            record[..8].copy_from_slice(&(u64::from(self.last) << 32 | bytes.len() as u64).to_ne_bytes());
            record[8..].copy_from_slice(bytes);
            (self.last, self.len) = (*at as u32, self.len + bytes.len() as u16);
            *at += 8 + bytes.len();
            crate::cpu::prefetch::prefetch_after(&log[..*at + 512], 256);
        })
    }
    pub fn reserve_for_long(&mut self, _: usize) {}
    pub fn is_oversized(&self) -> bool {
        false
    }
    pub fn shrink(&mut self) {}
    #[inline(always)]
    pub fn copy(&self, skipped: usize, into: &mut [u8]) {
        BYTES.with_borrow(|(log, _)| {
            let (mut at, mut end) = (self.last as usize, self.len());
            while end > skipped {
                let header = u64::from_ne_bytes(*log[at..].first_chunk().unwrap());
                let len = header as u32 as usize;
                let (from, to) = (end.saturating_sub(len).max(skipped), end.min(skipped + into.len()));
                if from < to {
                    into[from - skipped..to - skipped]
                        .copy_from_slice(&log[at + 8 + len - (end - from)..][..to - from]);
                }
                (at, end) = ((header >> 32) as usize, end.saturating_sub(len));
            }
        })
    }
    pub fn as_slices(&self) -> [&[u8]; 2] {
        unimplemented!()
    }
    #[inline(always)]
    pub fn keep_last(&mut self, len: u64) {
        self.len = len.min(self.len.into()) as u16
    }
}
