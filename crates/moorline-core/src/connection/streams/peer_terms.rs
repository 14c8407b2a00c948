//! What the peer's transport parameters say of each stream, in 16 bytes.

/// The windows are those for our bidirectional streams, our unidirectional ones, and its own.
pub(super) enum PeerTerms {
    Usual { windows: [u32; 3], takes_reset_at: bool },
    Huge { windows: Box<[u64; 3]>, takes_reset_at: bool },
}

impl PeerTerms {
    pub fn new(windows: [u64; 3], takes_reset_at: bool) -> Self {
        if windows.iter().all(|&window| u32::try_from(window).is_ok()) {
            Self::Usual { windows: windows.map(|window| window as u32), takes_reset_at }
        } else {
            Self::Huge { windows: Box::new(windows), takes_reset_at }
        }
    }

    pub fn window(&self, index: usize) -> u64 {
        match self {
            Self::Usual { windows, .. } => windows[index].into(),
            Self::Huge { windows, .. } => windows[index],
        }
    }

    pub fn takes_reset_at(&self) -> bool {
        let (Self::Usual { takes_reset_at, .. } | Self::Huge { takes_reset_at, .. }) = *self;
        takes_reset_at
    }
}
