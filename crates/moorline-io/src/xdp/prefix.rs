//! Blocks of addresses, with the same arithmetic for both families.

use std::net::IpAddr;
use std::ops::RangeInclusive;

/// An address as a fraction of its family's space.
#[inline]
pub(super) fn key(address: IpAddr) -> u128 {
    match address {
        IpAddr::V4(v4) => u128::from(v4.to_bits()) << 96,
        IpAddr::V6(v6) => v6.to_bits(),
    }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Prefix {
    first: IpAddr,
    /// The bits of a [`key`] that all of its addresses share.
    mask: u128,
}

impl Prefix {
    pub fn new(first: IpAddr, len: u8) -> Self {
        Self { first, mask: !u128::MAX.checked_shr(len.into()).unwrap_or(0) }
    }

    pub fn first(self) -> IpAddr {
        self.first
    }

    pub fn keys(self) -> RangeInclusive<u128> {
        key(self.first) & self.mask..=key(self.first) | !self.mask
    }

    #[inline]
    pub fn has(&self, address: IpAddr) -> bool {
        address.is_ipv4() == self.first.is_ipv4() && (key(address) ^ key(self.first)) & self.mask == 0
    }

    pub fn has_all_of(self, other: Self) -> bool {
        self.has(other.first) && self.mask <= other.mask
    }

    /// Each of its 32-bit words that has fixed bits, and those bits, from the first on.
    pub fn words(self) -> impl Iterator<Item = (u32, u32)> {
        let word = move |shift: u32| (((key(self.first) & self.mask) >> shift) as u32, (self.mask >> shift) as u32);
        [96, 64, 32, 0].into_iter().map(word).take_while(|&(_, mask)| mask != 0)
    }
}
