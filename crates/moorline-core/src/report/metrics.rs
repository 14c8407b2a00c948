//! What each partition counts.

use crate::Micros;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

macro_rules! metrics {
    ($($variant:ident $name:literal $help:literal,)*) => {
        /// One counter or gauge.
        #[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
        #[non_exhaustive]
        pub enum Metric {
            $(#[doc = $help] $variant,)*
        }

        impl Metric {
            /// Every metric. Those that differ only in a label are adjacent.
            pub const ALL: &[Self] = &[$(Self::$variant,)*];

            /// Its Prometheus name and label, without the `moorline_` prefix. Counters end in `_total`.
            pub fn name(self) -> &'static str {
                match self { $(Self::$variant => $name,)* }
            }

            /// What it measures.
            pub fn help(self) -> &'static str {
                match self { $(Self::$variant => $help,)* }
            }
        }
    };
}

metrics! {
    Connections "connections" "Connections held, handshakes and closing ones included.",
    Handshakes "handshakes_in_progress" "Handshakes begun and not finished.",
    HeldBytes "held_bytes" "Memory of stream buffers and waiting datagrams, which counts against the budget.",
    LoadPermille "load_permille" "Thousandths of the time that the worker was busy.",
    ActiveConnections "active_connections" "Connections that had a turn in the last half second.",
    QueueDelayMicros "queue_delay_microseconds" "How long work has lately waited for the worker.",
    CertificateExpiry "certificate_expiry_timestamp_seconds" "The Unix time at which the first certificate of a server's chain expires. 0 on a client, or with a resolver.",
    SocketBufferBytes "socket_buffer_bytes" "What the kernel lets wait in the worker's socket: 16 MiB unless the system caps it.",
    DatagramsReceived "datagrams_received_total" "UDP datagrams received.",
    DatagramsSent "datagrams_sent_total" "UDP datagrams that the system has taken to send.",
    DatagramsRefused "datagrams_refused_total" "UDP datagrams that the system has refused to send. The log has the error.",
    BytesReceived "bytes_received_total" "UDP payload bytes received.",
    BytesSent "bytes_sent_total" "UDP payload bytes that connections have put out, refused ones included.",
    PacketsLost "packets_lost_total" "Sent packets declared lost, or given up unacknowledged at a change of path.",
    ProbeTimeouts "probe_timeouts_total" "Probe timeouts.",
    DroppedUnroutable "datagrams_dropped_total{cause=\"unroutable\"}" "Datagrams that were malformed or for no connection.",
    DroppedUnknownConfig "datagrams_dropped_total{cause=\"unknown_config\"}" "Datagrams whose ID names a secret that the keyring lacks.",
    DroppedUndecryptable "datagrams_dropped_total{cause=\"undecryptable\"}" "Packets that did not decrypt.",
    DroppedQueueFull "datagrams_dropped_total{cause=\"queue_full\"}" "Datagrams that found their connection's queue full.",
    DroppedOverload "datagrams_dropped_total{cause=\"overload\"}" "Datagrams that were dropped to slow a heavy sender, found no memory in which to wait, or repeated an idle phone's move.",
    DroppedTruncated "datagrams_dropped_total{cause=\"truncated\"}" "Datagrams larger than the receive buffer.",
    DroppedBySocket "datagrams_dropped_total{cause=\"socket\"}" "Datagrams that the kernel dropped from the socket of established connections.",
    DroppedByHandshakeSocket "datagrams_dropped_total{cause=\"handshake_socket\"}" "Datagrams that the kernel dropped from the handshake socket.",
    UnreliableExpired "unreliable_datagrams_dropped_total{cause=\"expired\"}" "Unreliable datagrams whose lifetime passed before they could leave.",
    UnreliableReplaced "unreliable_datagrams_dropped_total{cause=\"replaced\"}" "Unreliable datagrams whose place a later one took.",
    UnreliableTooLarge "unreliable_datagrams_dropped_total{cause=\"too_large\"}" "Unreliable datagrams that the path or the peer would not take by their turn.",
    UnreliableQueueFull "unreliable_datagrams_dropped_total{cause=\"queue_full\"}" "Unreliable datagrams from other threads that found too many waiting for the path.",
    UnreliableBacklog "unreliable_datagrams_dropped_total{cause=\"backlog\"}" "Unreliable datagrams from other threads that found too many waiting for the worker.",
    UnreliableClosed "unreliable_datagrams_dropped_total{cause=\"closed\"}" "Unreliable datagrams that had not left when their connection ended.",
    UnreliableUnread "unreliable_datagrams_dropped_total{cause=\"unread\"}" "Unreliable datagrams that arrived during this end's close or beyond a receive rate, or made way for newer ones before they were read.",
    SocketErrors "socket_errors_total" "Failed socket calls.",
    OffloadFallbacks "offload_fallbacks_total" "Socket options given up because the kernel refused them.",
    XdpSent "xdp_datagrams_sent_total" "Datagrams sent by AF_XDP.",
    XdpReceived "xdp_datagrams_received_total" "Datagrams received past the UDP stack.",
    XdpStalls "xdp_ring_stalls_total" "AF_XDP rings that stopped sending, and were given up for UDP sockets until replaced.",
    DatagramsDeferred "datagrams_deferred_total" "Datagrams that waited unopened for their connection's turn, on a worker that was behind.",
    Misrouted "datagrams_misrouted_total" "Datagrams that reached a partition other than their connection's.",
    HandshakesCompleted "handshakes_completed_total" "Handshakes completed.",
    HandshakesResumed "handshakes_resumed_total" "Completed handshakes that resumed a session.",
    HandshakeFailedTls "handshake_failures_total{cause=\"tls\"}" "Handshakes that our TLS rejected.",
    HandshakeFailedAlpn "handshake_failures_total{cause=\"alpn\"}" "Handshakes with no common application protocol.",
    HandshakeFailedProtocol "handshake_failures_total{cause=\"protocol\"}" "Handshakes in which the peer broke QUIC's rules.",
    HandshakeFailedPeerClosed "handshake_failures_total{cause=\"peer_closed\"}" "Handshakes that the peer ended.",
    HandshakeFailedTimeout "handshake_failures_total{cause=\"timeout\"}" "Handshakes that passed their deadline.",
    HandshakeFailedToken "handshake_failures_total{cause=\"invalid_token\"}" "Initials with an invalid Retry token.",
    HandshakeFailedLocal "handshake_failures_total{cause=\"local\"}" "Handshakes ended by a panic, an abort or a shutdown here.",
    HandshakesRefused "handshakes_refused_total" "Incoming connections refused.",
    HandshakesShed "handshakes_shed_total" "Incoming connections that were refused because their turn came too late.",
    InitialsPutOff "initials_put_off_total" "Initials left unanswered in the rush after a restart, before a cluster has admitted the gateway, or while the uplink loses packets, for their clients to repeat.",
    RefusedDraining "refusals_total{cause=\"draining\"}" "Initials refused after a stop or in a drain.",
    RefusedForConnections "refusals_total{cause=\"connections\"}" "Initials refused at the most connections allowed.",
    RefusedForMemory "refusals_total{cause=\"memory\"}" "Initials refused for the memory budget.",
    RefusedForTime "refusals_total{cause=\"time\"}" "Initials refused because the worker had no time for more handshakes.",
    RefusedForUplink "refusals_total{cause=\"uplink\"}" "Initials refused because established connections lost packets while many handshakes stayed unfinished.",
    HandshakeDatagramsWithheld "handshake_datagrams_withheld_total" "Datagrams of unfinished handshakes that were not sent, for the same reason.",
    RetriesSent "retries_sent_total" "Retry packets sent.",
    VersionNegotiationsSent "version_negotiations_sent_total" "Version Negotiation packets sent.",
    EndedByApplication "connections_ended_total{cause=\"application\"}" "Established connections that this end closed.",
    EndedByPeer "connections_ended_total{cause=\"peer\"}" "Established connections that the peer closed.",
    EndedByError "connections_ended_total{cause=\"error\"}" "Established connections that our transport ended with an error.",
    EndedByReset "connections_ended_total{cause=\"reset\"}" "Established connections ended by a stateless reset.",
    EndedByTimeout "connections_ended_total{cause=\"timeout\"}" "Established connections that timed out.",
    EndedUndelivered "connections_ended_undelivered_total" "Connections that ended before their peers had acknowledged all that their streams had accepted.",
    ResetsSent "stateless_resets_sent_total" "Stateless resets sent.",
    ResetsLimited "stateless_resets_limited_total" "Stateless resets withheld by the rate limit.",
    HintFailures "restart_hint_failures_total" "Times that restart hints could not be read or written.",
    ResetKeyRotations "reset_key_rotations_total" "Reset-key epochs begun.",
    IdReissues "id_reissues_total" "Times that a connection replaced all its IDs.",
    KeyUpdates "key_updates_total" "Packet key updates, from either end.",
    PathChanges "path_changes_total" "Changes of a connection's network path.",
    PartitionMoves "partition_moves_total" "Connections moved to another partition.",
    StreamOverflows "stream_overflows_total" "Streams ended for holding too much.",
    ReadersDropped "readers_dropped_unread_total" "Receiving handles that were dropped with acknowledged bytes unread, and neither stopped nor discarded.",
    BlockedBothWays "blocked_both_ways_total" "Times that both ends of a stream had waited to send for the idle timeout, and neither read.",
    Forwarded "datagrams_forwarded_total" "Datagrams forwarded to the gateway that owns them.",
    FerriedProved "ferried_datagrams_total{address=\"proved\"}" "Datagrams whose player's address a ferry has proved.",
    FerriedUnproved "ferried_datagrams_total{address=\"unproved\"}" "Datagrams from a ferry whose key is unknown, which are taken as its own.",
    EnvelopesOpened "envelopes_opened_total" "Datagrams received by way of another gateway.",
    EnvelopesForged "envelopes_dropped_total{cause=\"forged\"}" "Envelopes that were not authentic, or were stale.",
    EnvelopesLooping "envelopes_dropped_total{cause=\"looping\"}" "Envelopes whose content belongs to yet another gateway.",
    ClusterMembers "cluster_members" "Gateways in the cluster, this one included. 0 until it is admitted.",
    ClusterLinks "cluster_links" "Siblings to which it has a link.",
    ClusterDetours "cluster_detours" "Siblings that it reaches only through a third gateway.",
    ClusterProbesSent "cluster_probes_sent_total" "Probes for a way round a cut, and their echoes, that it has sent or passed on.",
    ClusterLinkHandshakes "cluster_link_handshakes_total" "Handshakes of links completed, at either end.",
    ClusterLinkBytesSent "cluster_link_bytes_sent_total" "QUIC bytes sent on links.",
    ClusterMovesSent "cluster_moves_sent_total" "Connections sent to another gateway.",
    ClusterMovesAdopted "cluster_moves_adopted_total" "Connections taken from another gateway.",
    ClusterMovesRefused "cluster_moves_refused_total" "Connections that were sent, and that their target refused.",
    ClusterMovesLost "cluster_moves_lost_total" "Connections that were sent and may be lost: no answer came, or a refused one could not be restored.",
    ClusterMovesUnsettled "cluster_moves_unsettled_total" "Connections closed because they kept an earlier gateway's IDs too long.",
    ClusterGroups "cluster_groups" "Groups that span the cluster, and have members or publishers here.",
    ClusterLogs "cluster_logs" "Shards that this gateway leads.",
    ClusterUnconfirmedBytes "cluster_unconfirmed_bytes" "What was published here, and has yet to be confirmed.",
    ClusterMessagesOrdered "cluster_messages_ordered_total" "Messages published here that their logs have confirmed.",
    ClusterMessagesLost "cluster_messages_lost_total" "Messages published here that were given up unconfirmed, with an error for their publisher.",
    ClusterMembersLost "cluster_group_members_lost_total" "Streams reset because their group's messages could not be given without a gap.",
    ClusterForged "cluster_datagrams_dropped_total" "Probes and links' handshake packets that no secret of the keyring had signed.",
    Panics "panics_total" "Panics that ended one connection.",
    Audits "audits_total" "Connections audited.",
    AuditRepairs "audit_repairs_total" "Disagreements that the auditor found and repaired. Any is a bug.",
}

/// A time whose distribution is kept, in buckets that double.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
#[non_exhaustive]
pub enum Timing {
    /// Each established connection's smoothed round trip, about every 10 s.
    RoundTrip,
    /// [`Metric::QueueDelayMicros`], at each report of a worker's load.
    QueueDelay,
    /// From the start of a handshake's work here to its completion.
    Handshake,
}

/// The counts of one [`Timing`].
#[derive(Debug, Default)]
pub struct Histogram {
    counts: [AtomicU64; Self::BUCKETS],
    sum: AtomicU64,
}

impl Histogram {
    const BUCKETS: usize = 17;
    const FIRST_BOUND: Micros = 250;

    /// Each bucket's largest time, from 250 µs to 8.2 s and then `None`, with the count that fell in it.
    pub fn buckets(&self) -> impl Iterator<Item = (Option<Micros>, u64)> {
        let bound = |index| (index < Self::BUCKETS - 1).then_some(Self::FIRST_BOUND << index);
        self.counts.iter().enumerate().map(move |(index, count)| (bound(index), count.load(Relaxed)))
    }

    /// Of all the times.
    pub fn sum(&self) -> Micros {
        self.sum.load(Relaxed)
    }

    pub(crate) fn observe(&self, time: Micros) {
        let index = time.div_ceil(Self::FIRST_BOUND).next_power_of_two().ilog2() as usize;
        self.counts[index.min(Self::BUCKETS - 1)].fetch_add(1, Relaxed);
        self.sum.fetch_add(time, Relaxed);
    }
}

/// One partition's metrics. Only that partition's thread writes them, and any thread may read. They are
/// outputs: nothing that the endpoint decides depends on them.
#[derive(Debug)]
#[repr(align(128))]
pub struct Metrics([AtomicU64; Metric::ALL.len()], [Histogram; 3]);

impl Default for Metrics {
    fn default() -> Self {
        Self(std::array::from_fn(|_| AtomicU64::new(0)), Default::default())
    }
}

impl Metrics {
    /// The current value.
    pub fn get(&self, metric: Metric) -> u64 {
        self.0[metric as usize].load(Relaxed)
    }

    /// The distribution of a time.
    pub fn histogram(&self, timing: Timing) -> &Histogram {
        &self.1[timing as usize]
    }

    /// Sets a gauge.
    pub fn set(&self, metric: Metric, value: u64) {
        self.0[metric as usize].store(value, Relaxed);
    }

    /// Adds to a counter. With one writer this needs no locked instruction.
    pub fn add(&self, metric: Metric, amount: u64) {
        self.set(metric, self.get(metric).wrapping_add(amount));
    }

    /// Counts on a counter that other threads write too, and that nobody passes to `add`.
    pub(crate) fn count_shared(&self, metric: Metric) {
        self.0[metric as usize].fetch_add(1, Relaxed);
    }

    pub(crate) fn count(&self, metric: Metric) {
        self.add(metric, 1);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_time_falls_in_the_first_bucket_that_holds_it() {
        let histogram = Histogram::default();
        [0, 250, 251, 500, 501, 8_192_000, 8_192_001, 1 << 40].into_iter().for_each(|time| histogram.observe(time));
        let filled = Vec::from_iter(histogram.buckets().filter(|bucket| bucket.1 > 0));
        assert_eq!(filled, [(Some(250), 2), (Some(500), 2), (Some(1000), 1), (Some(8_192_000), 1), (None, 2)]);
    }
}
