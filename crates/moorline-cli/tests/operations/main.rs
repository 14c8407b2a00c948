//! The gateway and the operators' tools, run as processes on loopback.

mod chains;
mod cluster;
mod cluster_groups;
mod cluster_site;
mod connect;
mod detached_input;
mod ferry;
mod gateway_rooms;
mod input;
mod joining;
mod keys;
mod last_words;
mod lifecycle;
mod players;
mod protocol;
mod resident_memory;
mod resources;
mod room;
mod site;
mod supervision;
mod take_over;
mod take_over_faults;
mod take_over_sample;
mod top;
