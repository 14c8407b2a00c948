//! A lone gateway's ledgers in a take-over. Seats do not pass: players join again, and hear on from their positions.

use super::links::Input;
use super::{STRIPES, Shards, Stripe, part};
use crate::Endpoint;
use crate::connection::Context;
use crate::endpoint::lock;
use crate::take_over::record::{self, Kind};
use moorline_log::Node;

impl Shards {
    /// Appends the records of this partition's stripes. The workers are frozen, so whatever is submitted later stays here, and
    /// is answered only if the take-over is abandoned.
    pub(crate) fn save(&self, cx: &Context, out: &mut Vec<u8>) {
        for index in (cx.partition..STRIPES).step_by(cx.partitions) {
            self.with(index, |stripe| {
                if stripe.node.rooms().next().is_some() {
                    record::put(out, Kind::Rooms, 0, |out| {
                        out.push(index as u8);
                        stripe.node.save(stripe.now.max(cx.now).0, out);
                    });
                }
            });
        }
    }

    /// In the stripe's first turn, which keeps this out of the freeze.
    pub(super) fn restore(&self, index: usize, stripe: &mut Stripe, saved: &[u8]) {
        match Node::restore(part(index, self.0.shard_count), saved, stripe.limits, stripe.now.0) {
            Ok(node) => {
                stripe.node = node;
                stripe.rooms.lose_all();
            }
            Err(error) => {
                tracing::error!(%error, "rooms have not passed the take-over, so their players hear of a gap")
            }
        }
    }
}

impl Endpoint {
    /// `None` if the record is malformed.
    pub(crate) fn restore_rooms(&self, record: &[u8]) -> Option<()> {
        let (&index, saved) = record.split_first().filter(|_| self.cluster().is_none())?;
        let shards = self.start_shards();
        lock(&shards.0.slots.get(usize::from(index))?.inbox).inputs.push(Input::Saved(saved.to_vec()));
        shards.mark(index.into());
        Some(())
    }
}
