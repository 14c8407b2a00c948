//! QUIC's datagrams over TCP, for networks that block UDP (journal/ferry.md).
//!
//! A client sends them through a tunnel to a ferry, which passes them on to a gateway by UDP. A ferry that has
//! a [`FerryKey`] stamps each with its player's address.

mod carrier;
mod crossing;
mod readiness;
mod route;
mod stamp;

pub(crate) use carrier::{Carrier, Notice};
pub use carrier::{TunnelEvent, TunnelId, Tunnels};
pub(crate) use readiness::write_readiness;
pub use readiness::{readiness_in, readiness_question};
pub(crate) use route::own_address;
pub(crate) use stamp::unstamp;
pub use stamp::{FerryKey, STAMP_LEN};

/// The path of a tunnel's WebSocket. Each binary message is one datagram.
pub const PATH: &str = "/moorline/ferry/1";
/// The largest datagram that a tunnel carries. With a stamp or in an envelope, it still crosses Ethernet.
pub const DATAGRAM_SIZE_MAX: usize = 1400;
/// The most that either end lets TCP hold unsent, so that QUIC's priorities still decide what leaves next.
pub const TCP_UNSENT_MAX: u32 = 16 << 10;
