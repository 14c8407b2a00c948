//! How much of what connections hold is the same memory: one `Bytes` that was sent to many.
//!
//! `Bytes` does not say who else holds it, and a table of holders would cost every send. So each holder is charged in
//! full, and once that sum nears the budget, the overlap is measured from the chunks' addresses.

use crate::connection::Connection;

/// More holders than this are sampled, which keeps a measurement under a millisecond. Bytes that only a few of very
/// many holders share are then counted for each.
const SAMPLE_MAX: u64 = 256;

/// The bytes that the sum of `holders` counts more than once.
pub(super) fn overlap(holders: &[&Connection]) -> u64 {
    let sample = sample(holders);
    let mut chunks: Vec<_> = (sample.iter().enumerate())
        .flat_map(|(index, (holder, _))| holder.streams.chunk_addresses().map(move |at| (at.start, at.end, index)))
        .collect();
    chunks.sort_unstable();
    // The first chunk that covers an address pays for it.
    let (mut repeated, mut covered) = (vec![0; sample.len()], 0);
    for (start, end, index) in chunks {
        repeated[index] += end.min(covered).saturating_sub(start) as u128;
        covered = covered.max(end);
    }
    let scaled = sample
        .iter()
        .zip(repeated)
        .map(|(&(holder, weight), len)| len * u128::from(weight) / u128::from(holder.held()));
    scaled.sum::<u128>() as u64
}

/// Holders, each with the bytes that it stands for. One is picked at every step of the running sum, so the
/// large ones are never missed.
fn sample<'a>(holders: &[&'a Connection]) -> Vec<(&'a Connection, u64)> {
    let total: u64 = holders.iter().map(|holder| holder.held()).sum();
    let step = if holders.len() as u64 <= SAMPLE_MAX { 1 } else { total.div_ceil(SAMPLE_MAX) };
    let mut sum = 0;
    let pick = |&holder: &&'a Connection| {
        let before = sum;
        sum += holder.held();
        Some((holder, (sum / step - before / step) * step)).filter(|&(_, weight)| weight > 0)
    };
    holders.iter().filter_map(pick).collect()
}
