//! The networks that a client may use, and how its connections move between them.

use crate::edge;
use crate::registry::{Client, Connection, call};
use crate::status::Status;
use moorline::Watch;
use std::io::ErrorKind;

/// One of the phone's networks.
#[repr(C)]
pub struct Network {
    /// An interface index, or on Android the result of `Network.getNetworkHandle()`. 0 is the system's default.
    pub id: u64,
    /// 1 if its bytes cost the user money.
    pub is_metered: u64,
}

/// Gives all connections up to 8 networks, best first. Call it again whenever the system's list changes. With none, as at
/// first, they use the system's default. A connection leaves a network that falls silent or is no longer listed, and
/// returns to a better one, with a PATH_CHANGED each time. It needs a client with no `socket` or `bind_address` of the
/// host's. On failure the last list stays.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn moorline_client_set_networks(
    client: Client,
    networks: *const Network,
    count: usize,
) -> Status {
    call(|registry| {
        // SAFETY: the header's rule for pointers.
        let networks = unsafe { edge::array(networks, count) }?.iter().map(|network| match network.is_metered {
            0 => moorline::Network::unmetered(network.id),
            _ => moorline::Network::metered(network.id),
        });
        registry.client(client)?.client.set_networks(&Vec::from_iter(networks)).map_err(|error| match error.kind() {
            ErrorKind::InvalidInput => Status::BadArgument.of(error),
            _ => error.into(),
        })
    })
}

/// Has a connection leave a dead route quickly, as a match needs. `silence_ms` is the server's tick period plus 15, and 0
/// ends the watch. `keeps_radio_awake` sends a packet by the next network every 5 s, which costs battery and saves a move
/// a quarter of a second.
#[unsafe(no_mangle)]
pub extern "C" fn moorline_connection_set_watch(
    connection: Connection,
    silence_ms: u32,
    keeps_radio_awake: bool,
) -> Status {
    let watch = edge::span(silence_ms).map(|silence| Watch { silence, keeps_radio_awake });
    call(|registry| registry.connection(connection)?.set(|settings| settings.watch = Some(watch)))
}

/// Whether a connection may move to a metered network. At first it may not, though a dial may use any.
#[unsafe(no_mangle)]
pub extern "C" fn moorline_connection_allow_metered(connection: Connection, allow: bool) -> Status {
    call(|registry| registry.connection(connection)?.set(|settings| settings.allows_metered = Some(allow)))
}
