//! A connection's figures.

use crate::edge;
use crate::registry::{Connection, call};
use crate::status::Status;

/// Set `size` to its sizeof before the call. Later releases only add fields at the end.
#[derive(Default)]
#[repr(C)]
pub struct Stats {
    pub size: u32,
    /// 1 if the handshake resumed an earlier session of this client.
    pub resumed: u32,
    /// Smoothed.
    pub rtt_us: u64,
    pub rtt_min_us: u64,
    pub congestion_window: u64,
    pub bytes_in_flight: u64,
    pub packets_sent: u64,
    pub packets_lost: u64,
    /// The largest datagram that can be sent now, or 0 if the peer accepts none.
    pub datagram_size_max: u64,
    /// By how much round trips have lately differed from `rtt_us`, on average.
    pub jitter_us: u64,
    /// How long ago the server's last packet arrived.
    pub since_heard_us: u64,
    /// Of the last few hundred packets to the server.
    pub outgoing_loss_percent: u32,
    /// Of the last few hundred from it. A download can read a percent or two too high.
    pub incoming_loss_percent: u32,
    /// The ID of the network in use, or 0.
    pub network: u64,
    /// 1 if the route in use goes by TCP.
    pub is_tcp: u64,
}

impl Stats {
    /// cbindgen:ignore
    pub(crate) const SIZE_MIN: usize = size_of::<Self>();
}

/// They can be read from the CONNECTED event until the connection is freed.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn moorline_connection_stats(connection: Connection, stats: *mut Stats) -> Status {
    call(|registry| {
        let connection = registry.connection(connection)?.established()?;
        let current = connection.current_stats();
        let values = Stats {
            size: 0,
            resumed: connection.peer().resumed.into(),
            rtt_us: current.rtt.as_micros() as u64,
            rtt_min_us: current.rtt_min.as_micros() as u64,
            congestion_window: current.congestion_window,
            bytes_in_flight: current.bytes_in_flight,
            packets_sent: current.packets_sent,
            packets_lost: current.packets_lost,
            datagram_size_max: connection.current_datagram_size_max().unwrap_or(0) as u64,
            jitter_us: current.jitter.as_micros() as u64,
            since_heard_us: current.since_heard.as_micros() as u64,
            outgoing_loss_percent: current.outgoing_loss_percent.into(),
            incoming_loss_percent: current.incoming_loss_percent.into(),
            network: current.route.network().unwrap_or_default().id(),
            is_tcp: current.route.is_tcp().into(),
        };
        // SAFETY: the header's rule for pointers.
        unsafe { edge::write_sized(stats, &values, Stats::SIZE_MIN) }
    })
}
