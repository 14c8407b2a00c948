//! Rooms and groups on the shards' logs, in scripted scenes.

mod seats;
