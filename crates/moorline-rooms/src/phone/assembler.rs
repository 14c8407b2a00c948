//! Frames that arrive in pieces.

use crate::wire::{Broken, Down, frame_len};

/// Keeps the start of one frame until the rest has come, so a frame may be longer than its stream's window.
#[derive(Debug, Default)]
pub struct Assembler(Vec<u8>);

impl Assembler {
    /// Gives the next frame to `read`. `None` means that all of `bytes` is taken, and more must come.
    pub fn take<R>(&mut self, bytes: &mut &[u8], read: impl FnOnce(Down<'_>) -> R) -> Result<Option<R>, Broken> {
        if self.0.is_empty()
            && let Some(frame) = Down::take(bytes)?
        {
            return Ok(Some(read(frame)));
        }
        while !bytes.is_empty() {
            let missing = frame_len(&self.0).map_or(1, |len| len as usize - self.0.len());
            let (piece, rest) = bytes.split_at(missing.min(bytes.len()));
            self.0.extend_from_slice(piece);
            *bytes = rest;
            if let Some(frame) = Down::take(&mut &self.0[..])? {
                let outcome = read(frame);
                self.0 = Vec::new();
                return Ok(Some(outcome));
            }
        }
        Ok(None)
    }
}
