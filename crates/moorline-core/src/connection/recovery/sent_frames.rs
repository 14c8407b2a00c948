//! The frames of one packet in flight. Nearly every packet has one, which then needs no memory of its own.

use super::SentFrame;
use crate::memory::spares::Spares;
use std::ops::Deref;

const FEW: usize = 4;

thread_local! {
    static SPARES: Spares<SentFrame, FEW> = const { Spares::new() };
}

#[derive(Debug, Default)]
pub(crate) enum SentFrames {
    #[default]
    None,
    One(SentFrame),
    Many {
        len: u32,
        places: Box<[SentFrame]>,
    },
}

impl SentFrames {
    #[inline(always)]
    pub fn push(&mut self, frame: SentFrame) {
        if let Self::None = self { *self = Self::One(frame) } else { self.push_another(frame) }
    }

    #[cold]
    fn push_another(&mut self, frame: SentFrame) {
        if let Self::Many { len, places } = self
            && let Some(place) = places.get_mut(*len as usize)
        {
            return (*place, *len) = (frame, *len + 1);
        }
        let mut places = if self.len() < FEW { Spares::take(&SPARES) } else { Vec::with_capacity(2 * self.len()) };
        places.extend_from_slice(self);
        places.resize(places.capacity(), frame);
        *self = Self::Many { len: self.len() as u32 + 1, places: places.into() };
    }

    /// Drops them, and keeps their memory for another packet.
    pub fn recycle(&mut self) {
        if let Self::Many { places, .. } = std::mem::take(self) {
            Spares::keep(&SPARES, places.into());
        }
    }
}

impl Deref for SentFrames {
    type Target = [SentFrame];

    #[inline(always)]
    fn deref(&self) -> &[SentFrame] {
        match self {
            Self::One(frame) => std::slice::from_ref(frame),
            Self::None => &[],
            Self::Many { len, places } => &places[..*len as usize],
        }
    }
}

impl FromIterator<SentFrame> for SentFrames {
    fn from_iter<I: IntoIterator<Item = SentFrame>>(frames: I) -> Self {
        let mut all = Self::None;
        frames.into_iter().for_each(|frame| all.push(frame));
        all
    }
}
