//! The application's states for the halves of a stream.

use smallvec::SmallVec;

#[derive(Clone, Copy)]
pub(super) enum Half {
    Sending,
    Receiving,
}

/// Every stream has one. A state of two counters needs no allocation, and halves that are parked together share theirs.
#[derive(Default)]
pub(super) struct States {
    bytes: SmallVec<[u8; 16]>,
    /// The sending half has so many bytes from the front, and the receiving half so many from the back.
    lens: [u32; 2],
}

impl States {
    pub fn new(sending: &[u8], receiving: &[u8]) -> Self {
        let mut bytes = SmallVec::from_slice(sending);
        if sending != receiving {
            bytes.reserve_exact(receiving.len());
            bytes.extend_from_slice(receiving);
        }
        Self { bytes, lens: [sending, receiving].map(|it| it.len().try_into().expect("a state is under 4 GiB")) }
    }

    pub fn is_empty(&self) -> bool {
        self.bytes.is_empty()
    }

    pub fn get(&self, half: Half) -> &[u8] {
        let len = self.lens[half as usize] as usize;
        match half {
            Half::Sending => &self.bytes[..len],
            Half::Receiving => &self.bytes[self.bytes.len() - len..],
        }
    }

    pub fn set(&mut self, half: Half, state: &[u8]) {
        *self = match half {
            Half::Sending => Self::new(state, self.get(Half::Receiving)),
            Half::Receiving => Self::new(self.get(Half::Sending), state),
        };
    }
}
