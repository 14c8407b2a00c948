//! Members and publishers of a cluster's group, in scripted scenes.

mod closes;
mod full_uplink;
mod keepers;
mod kept_messages;
mod long_messages;
mod moved_members;
mod one_queue;
mod slow_members;
mod stage;

const LAYER: moorline_sim::cluster::Layer = moorline_sim::cluster::Layer::Judges;
