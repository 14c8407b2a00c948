//! A lone gateway's ledgers in a take-over. Seats do not pass: players join again, and hear on from their positions.

use super::links::Input;
use super::{STRIPES, Shards, Stripe, part};
use crate::Endpoint;
use crate::connection::Context;
use crate::endpoint::lock;
use crate::take_over::record::{self, Kind};
use moorline_log::ledger::Histories;
use moorline_log::{Node, Room};

impl Shards {
    /// Those of this partition's stripes.
    pub(crate) fn own_shards(&self, cx: &Context) -> Vec<u16> {
        (0..super::LONE_SHARDS).filter(|&shard| usize::from(shard) % STRIPES % cx.partitions == cx.partition).collect()
    }

    /// Appends the histories of a shard's rooms while they are still served. They are most of what passes, and would take a
    /// large gateway longer than a freeze may.
    pub(crate) fn copy_ahead(&self, shard: u16, out: &mut Vec<u8>) {
        let index = usize::from(shard) % STRIPES;
        self.with(index, |stripe| {
            if stripe.node.rooms_of(shard).next().is_some() {
                record::put(out, Kind::Histories, 0, |out| {
                    out.push(index as u8);
                    stripe.node.rooms_of(shard).for_each(|room| record::put_bytes(out, |out| room.copy_ahead(out)));
                });
            }
        });
    }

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
    pub(super) fn restore(&self, index: usize, stripe: &mut Stripe, saved: &[u8], mut histories: Histories) {
        let (part, complete) = (part(index, super::LONE_SHARDS), |room: &mut _| histories.complete(room));
        match Node::restore_with(part, saved, Default::default(), stripe.now.0, complete) {
            Ok(node) => {
                stripe.limits.inherit(node.rooms().map(|it| it.1.bytes_held()).max().unwrap_or(0), stripe.now);
                stripe.node = node;
                stripe.node.set_settings(stripe.limits.at(stripe.now));
                if stripe.has_flushed {
                    stripe.rooms.lose_all();
                }
            }
            Err(error) => {
                tracing::error!(%error, "rooms have not passed the take-over, so their players hear of a gap")
            }
        }
    }
}

impl Endpoint {
    /// `None` if the record is malformed.
    pub(crate) fn restore_rooms(&self, index: u8, saved: &[u8], histories: Histories) -> Option<()> {
        let shards = self.cluster().is_none().then(|| self.start_shards())?;
        lock(&shards.0.slots.get(usize::from(index))?.inbox)
            .inputs
            .push(Input::Saved(saved.to_vec(), Box::new(histories)));
        shards.mark(index.into());
        Some(())
    }
}
