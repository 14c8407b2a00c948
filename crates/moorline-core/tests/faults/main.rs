//! Failures that other QUIC stacks have had, each as a short story on a virtual clock.

#[path = "../harness/mod.rs"]
mod harness;

mod adapting;
mod black_hole;
mod bulk;
mod changing_ports;
mod clocks;
mod closing;
mod cores;
mod crowding;
mod datagram_floods;
mod deaf_peers;
mod drained_requests;
mod drained_transfers;
mod drains;
mod early_writes;
mod failover;
mod false_address;
mod game_state;
mod given_up;
mod handshakes;
mod ids;
mod key_updates;
mod last_writes;
mod lost_finished;
mod lost_peers;
mod lost_responses;
mod migration;
mod moved_close;
mod optimistic_acks;
mod overload;
mod own_close;
mod progress;
mod rehash;
mod reordering;
mod resets;
mod resumed_reading;
mod strangers;
mod sudden_queue;
mod tables;
mod take_over;
mod thin_streams;
mod unanswered;
mod wakeups;
mod windows;
