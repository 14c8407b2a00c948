//! Rooms and groups on the shards' logs, in scripted scenes. The promises of `members` are played here too, unchanged.

mod back_pressure;
#[path = "../members/closes.rs"]
mod closes;
mod faults;
#[path = "../members/full_uplink.rs"]
mod full_uplink;
#[path = "../members/kept_messages.rs"]
mod kept_messages;
mod leaders;
#[path = "../members/long_messages.rs"]
mod long_messages;
#[path = "../members/moved_members.rs"]
mod moved_members;
#[path = "../members/one_queue.rs"]
mod one_queue;
mod room;
mod scenes;
mod seats;
mod slow_links;
#[path = "../members/slow_members.rs"]
mod slow_members;
#[path = "../members/stage.rs"]
mod stage;
mod starts;
mod stops;
mod unread;

const LAYER: moorline_sim::cluster::Layer = moorline_sim::cluster::Layer::Control;
