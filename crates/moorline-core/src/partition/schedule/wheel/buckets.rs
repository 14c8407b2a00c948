//! The wheel's buckets, as chains of cache lines. A line that is emptied is used again at once, while it is in the cache.

/// About 4 s. A later timer is passed over once each time round.
pub(super) const BUCKETS: usize = 1 << 12;
const PER_LINE: usize = 15;
/// No line.
const NONE: u32 = u32::MAX;

#[repr(align(64))]
struct CacheLine {
    positions: [u32; PER_LINE],
    /// The bucket's line before it, or the next free one.
    link: u32,
}

pub(super) struct Buckets {
    lines: Vec<CacheLine>,
    first_free: u32,
    /// Each bucket's newest line.
    newest: Box<[u32; BUCKETS]>,
    /// How full that is. Here it spares a push the wait for a cold line.
    lens: Box<[u8; BUCKETS]>,
    occupied: [u64; BUCKETS / 64],
}

impl Buckets {
    pub fn new() -> Self {
        Self {
            lines: Vec::new(),
            first_free: NONE,
            newest: Box::new([NONE; BUCKETS]),
            lens: Box::new([PER_LINE as u8; BUCKETS]),
            occupied: [0; BUCKETS / 64],
        }
    }

    #[inline]
    pub fn push(&mut self, tick: u64, position: u32) {
        let bucket = tick as usize % BUCKETS;
        if usize::from(self.lens[bucket]) < PER_LINE {
            self.lines[self.newest[bucket] as usize].positions[usize::from(self.lens[bucket])] = position;
            self.lens[bucket] += 1;
        } else {
            self.add_line(bucket, position);
        }
    }

    fn add_line(&mut self, bucket: usize, position: u32) {
        let line = CacheLine { positions: [position; PER_LINE], link: self.newest[bucket] };
        self.lens[bucket] = 1;
        self.occupied[bucket / 64] |= 1 << (bucket % 64);
        self.newest[bucket] = match self.lines.get_mut(self.first_free as usize) {
            Some(free) => std::mem::replace(&mut self.first_free, std::mem::replace(free, line).link),
            None => {
                self.lines.push(line);
                self.lines.len() as u32 - 1
            }
        };
    }

    fn free_newest(&mut self, bucket: usize) {
        let freed = self.newest[bucket];
        self.lens[bucket] = PER_LINE as u8;
        let next_free = std::mem::replace(&mut self.first_free, freed);
        self.newest[bucket] = std::mem::replace(&mut self.lines[freed as usize].link, next_free);
        self.occupied[bucket / 64] &= !(u64::from(self.newest[bucket] == NONE) << (bucket % 64));
    }

    /// Of a bucket that is occupied.
    pub fn last(&self, tick: u64) -> u32 {
        let bucket = tick as usize % BUCKETS;
        self.lines[self.newest[bucket] as usize].positions[usize::from(self.lens[bucket]) - 1]
    }

    /// Removes the [last](Self::last).
    pub fn pop(&mut self, tick: u64) {
        let bucket = tick as usize % BUCKETS;
        self.lens[bucket] -= 1;
        if self.lens[bucket] == 0 {
            self.free_newest(bucket);
        }
    }

    /// Empties a bucket onto the end of `into`, oldest first.
    pub fn take(&mut self, tick: u64, into: &mut Vec<u32>) {
        let (bucket, first) = (tick as usize % BUCKETS, into.len());
        while let Some(line) = self.lines.get(self.newest[bucket] as usize) {
            into.extend(line.positions[..self.lens[bucket].into()].iter().rev());
            self.free_newest(bucket);
        }
        into[first..].reverse();
    }

    /// The first tick from `start` whose bucket holds anything.
    pub fn first_occupied(&self, start: u64) -> Option<u64> {
        let mut tick = start;
        while tick < start + BUCKETS as u64 {
            let bucket = tick as usize % BUCKETS;
            match self.occupied[bucket / 64] >> (bucket % 64) {
                0 => tick += 64 - bucket as u64 % 64,
                word => return Some(tick + u64::from(word.trailing_zeros())),
            }
        }
        None
    }
}
