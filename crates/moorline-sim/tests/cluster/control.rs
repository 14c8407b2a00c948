//! The same promises where a control plane says who is in, and its own rules.

#![expect(clippy::duplicate_mod, reason = "these files' tests run on both layers")]

#[path = "detours.rs"]
mod detours;
#[path = "evacuation.rs"]
mod evacuation;
#[path = "links.rs"]
mod links;
#[path = "moves.rs"]
mod moves;
#[path = "places.rs"]
mod places;
#[path = "tries.rs"]
mod tries;
#[path = "unanswered.rs"]
mod unanswered;
#[path = "verifiers.rs"]
mod verifiers;

mod leases;
mod members;
mod numbers;
mod pairs;
mod strangers;

use crate::*;

const LAYER: Layer = Layer::Control;

fn cluster<const COUNT: usize>() -> (Site, [HostId; COUNT]) {
    cluster_with(|_, _| {})
}

fn cluster_with<const COUNT: usize>(adjust: impl Fn(usize, &mut EndpointSetup)) -> (Site, [HostId; COUNT]) {
    cluster_on(LAYER, adjust)
}
