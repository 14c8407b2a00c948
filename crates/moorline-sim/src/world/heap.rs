//! The memory that a worker really holds, whatever it reports.

use super::Datagram;
use super::sockets::{Effects, StepIo};

/// Bytes, as the allocator was asked for them.
#[derive(Clone, Copy, Debug, Default)]
pub struct Heap {
    /// After the last step.
    pub held: i64,
    /// The most after any step.
    pub peak: i64,
}

/// These are the world's, although a step allocates them.
fn allocated_for(effects: &Effects) -> i64 {
    let lists = (effects.sent.capacity() + effects.read.capacity()) * size_of::<Datagram>();
    (lists + effects.sent.iter().map(|datagram| datagram.bytes.capacity()).sum::<usize>()) as i64
}

impl Heap {
    pub(super) fn follow<'a, R>(&mut self, io: &mut StepIo<'a>, step: impl FnOnce(&mut StepIo<'a>) -> R) -> R {
        let (before, mut result) = (allocated_for(io.effects), None);
        let allocated = allocation_counter::measure(|| result = Some(step(io))).bytes_current;
        self.held += allocated - (allocated_for(io.effects) - before);
        self.peak = self.peak.max(self.held);
        result.expect("the step has run")
    }
}
