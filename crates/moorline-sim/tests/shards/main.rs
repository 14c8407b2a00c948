//! Rooms and groups on the shards' logs, in scripted scenes.

mod back_pressure;
mod closes;
mod faults;
mod full_uplink;
mod held_rooms;
mod kept_messages;
mod leaders;
mod long_messages;
mod long_rounds;
mod moved_members;
mod one_queue;
mod room;
mod scenes;
mod seats;
mod slow_links;
mod slow_members;
mod stage;
mod starts;
mod stops;
mod unread;
