//! Which partition the kernel hands a packet to.

use crate::keys::kdf::Hash;

/// A keyed hash from a connection ID to a partition, simple enough for classic BPF.
///
/// With `[a, b, c, d]` from [`Self::constants`], `w0` and `w1` the ID's first two big-endian words,
/// and wrapping 32-bit arithmetic, the partition is `((((w0 ^ a) * b) ^ w1 ^ c) * d >> 16) % partitions`:
///
/// ```text
/// ld [id]; xor #a; mul #b; tax; ld [id + 4]; xor x; xor #c; mul #d; rsh #16; mod #partitions
/// ```
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Steering {
    constants: [u32; 4],
    partitions: u32,
}

impl Steering {
    /// The hash has 16 bits.
    pub const PARTITIONS_MAX: usize = 1 << 16;

    /// Any `key` spreads IDs evenly, and a secret one also hides their partitions.
    ///
    /// # Panics
    /// Unless `partitions` is from 1 to [`Self::PARTITIONS_MAX`].
    pub fn new(key: u64, partitions: usize) -> Self {
        assert!((1..=Self::PARTITIONS_MAX).contains(&partitions), "from 1 to 65,536 partitions");
        let digest = Hash::Sha256.digest(&key.to_be_bytes());
        let (words, _) = digest.as_chunks();
        let word = |index: usize| u32::from_be_bytes(words[index]);
        // An odd multiplier permutes the words, so uniform IDs give a uniform hash.
        Self { constants: [word(0), word(1) | 1, word(2), word(3) | 1], partitions: partitions as u32 }
    }

    pub(crate) fn from_constants(constants: [u32; 4], partitions: usize) -> Self {
        Self { constants, partitions: partitions as u32 }
    }

    /// The same hash, for another number of partitions.
    pub fn among(&self, partitions: usize) -> Self {
        Self::from_constants(self.constants, partitions)
    }

    /// That of its destination ID (RFC 9000 17.2, 17.3).
    pub(crate) fn partition_of_datagram(&self, datagram: &[u8]) -> usize {
        let is_long = datagram.first().is_some_and(|first| first & 0x80 != 0);
        self.partition_of(datagram.get(if is_long { 6 } else { 1 }..).unwrap_or_default())
    }

    /// `[a, b, c, d]` of the formula.
    pub fn constants(&self) -> [u32; 4] {
        self.constants
    }

    /// How many partitions there are.
    pub fn partitions(&self) -> usize {
        self.partitions as usize
    }

    /// The partition that `id` is steered to. One of under 8 bytes goes to the first.
    #[inline]
    pub fn partition_of(&self, id: &[u8]) -> usize {
        let Some(words) = id.first_chunk().copied().map(u64::from_be_bytes) else { return 0 };
        let [a, b, c, d] = self.constants;
        let hash = (((words >> 32) as u32 ^ a).wrapping_mul(b) ^ words as u32 ^ c).wrapping_mul(d) >> 16;
        (hash % self.partitions) as usize
    }
}
