//! The record: all that passes of a connection and of a group. `encoding.rs` says how it is written.
//!
//! The numbers are the format. Names may change, and an integer may widen. A number never changes its meaning and is
//! never used again. A new field takes the next tag, and its default must describe a connection whose writer lacked it.
//! An earlier reader skips it, so if that would do harm, the connection must also name an [`Extension`].
//!
//! Every moment is a [`Time`], relative to the record's `now`. A span has its unit in its name. Whatever can be
//! recomputed, or a few round trips restore, is not here.

use super::encoding::{self, Value, schema};
pub(crate) use super::encoding::{Few, Gathered, Ip};
pub(crate) use super::time::Time;
use crate::wire::Reader;
use std::borrow::Cow;

// The connection as a whole.
schema! {
    /// A server's connection.
    message Connection<'a> {
        /// A reader that does not know one of these must not serve the connection.
        1 extensions: Few<Extension>,
        /// The writer's clock, in microseconds.
        2 now: u64,
        /// TLS has finished, and the application has the connection.
        3 is_established: bool,
        4 closing: Option<Closing<'a>>,
        5 keys: Option<Keys<'a>>,
        /// The 1-RTT one.
        6 space: Space,
        7 recovery: Recovery,
        8 streams: Streams<'a>,
        9 path: Path<'a>,
        10 ids: Ids<'a>,
        11 idle: Idle,
        12 datagrams: Option<Datagrams<'a>>,
        13 peer_datagram_frame_max: u16,
        /// Until the handshake is confirmed.
        14 handshake: Option<Box<Handshake<'a>>>,
        /// Until the client has acknowledged all of it.
        15 confirmation: Option<Box<Confirmation<'a>>>,
        16 peer: Option<Peer<'a>>,
        17 owes_ping: bool,
        18 application_timer: Time,
        19 keep_alive_us: Option<u64>,
        /// The application has chosen its partition.
        20 is_placed: bool,
        /// The peer takes a DRAINING frame. Only we send that, so a reader may ignore this.
        21 peer_knows_drains: bool,
        22 receive_rate: Option<ReceiveRate>,
    }

    message ReceiveRate { 1 bytes_per_second: u32, 2 full_at: Time, }

    /// What the two ends have agreed on beyond RFC 9000.
    choice Extension {
        /// The peer takes ACK_FREQUENCY frames.
        1 AckFrequency,
        /// The peer keeps a stop that comes ahead of an ACK, and understands notices and caveats.
        2 Warnings,
        /// We have promised to take datagrams (RFC 9221).
        3 Datagrams,
        /// Its application protocol is a layer's, such as WebTransport's. A reader needs that layer too.
        4 Layer,
        /// A stream's final size is that of a RESET_STREAM_AT, and must not be taken for a FIN's.
        5 PendingReset,
    }

    /// Where a frame that must arrive stands.
    numbered Delivery { 0 Unsent, 1 Sent, 2 Acked, }

    numbered Direction { 0 Bidirectional, 1 Unidirectional, }

    message Range { 1 start: u64, 2 end: u64, }

    /// RFC 9000 10.1.
    message Idle {
        1 last_received: Time,
        2 restarted: Time,
        3 timeout_ms: u32,
        /// An ack-eliciting packet has left since the last receipt.
        4 is_unanswered: bool,
    }
}

// Keys (RFC 9001 5 and 6). Each has the length that its suite gives it.
schema! {
    numbered Suite { 1 Aes128, 2 Aes256, 3 ChaCha20, }

    message PacketKey<'a> { 1 key: &'a [u8], 2 iv: &'a [u8], }

    message DirectionKeys<'a> { 1 header: &'a [u8], 2 packet: PacketKey<'a>, }

    message LevelKeys<'a> { 1 suite: Suite, 2 sending: DirectionKeys<'a>, 3 receiving: DirectionKeys<'a>, }

    message Secrets<'a> {
        1 current: LevelKeys<'a>,
        /// Receiving keys. The previous one counts only until `Keys::previous_expire_at`.
        2 previous: PacketKey<'a>,
        3 next: PacketKey<'a>,
        4 sending_secret: &'a [u8],
        /// That of `next`.
        5 receiving_secret: &'a [u8],
        6 exporter_secret: &'a [u8],
        /// Packets that may still fail to open (RFC 9001 6.6).
        7 failures_left: u64,
    }

    /// The 1-RTT keys, and their use.
    message Keys<'a> {
        1 secrets: Secrets<'a>,
        2 generation: u64,
        /// Packets sealed in this generation, the most there may be, and the first one's number.
        3 sealed: u64,
        4 sealed_max: u64,
        5 first_sealed: Option<u64>,
        6 update_allowed_at: Time,
        /// The numbers of the packets that the current keys have opened, and the end of those that older keys have.
        7 opened_min: Option<u64>,
        8 opened_end: u64,
        9 older_end: u64,
        /// Never, if no previous key is held.
        10 previous_expire_at: Time,
        11 update_due: bool,
        12 peer_is_behind: bool,
    }
}

// Packet numbers, ACKs and loss recovery (RFC 9002).
schema! {
    message Space { 1 sent: Sent, 2 received: Received, }

    message Sent {
        1 in_flight: Vec<Packet>,
        2 next: u64,
        /// One more than the largest acknowledged.
        3 acked_below: u64,
        /// The last number that was left out, and the packets until the next is (RFC 9000 21.4).
        4 skipped: Option<u64>,
        5 until_skip: u32,
        6 last_eliciting: Time,
        7 loss_time: Time,
        8 repeat_time: Time,
        /// Probes that may leave whatever the congestion window says.
        9 probes: u8,
    }

    /// An ack-eliciting packet in flight.
    message Packet {
        1 number: u64,
        2 time: Time,
        /// One more than the largest number that its ACK frame covered.
        3 acknowledged_below: u64,
        4 size: u16,
        5 repeat_after_ms: u16,
        6 ecn_marked: bool,
        /// A reader forgets those that it does not know.
        7 frames: Few<Frame>,
    }

    /// A frame whose acknowledgement or loss matters.
    choice Frame {
        1 Stream { 1 stream: u64, 2 offset: u64, 3 len: u16, 4 fin: bool },
        2 Crypto { 1 offset: u64, 2 len: u16 },
        3 Reset { 1 stream: u64 },
        4 Stop { 1 stream: u64 },
        5 MaxData,
        6 MaxStreamData { 1 stream: u64 },
        7 MaxStreams { 1 direction: Direction },
        8 DataBlocked,
        9 StreamDataBlocked { 1 stream: u64 },
        10 StreamsBlocked { 1 direction: Direction },
        11 NewId { 1 sequence: u64 },
        12 RetireId { 1 sequence: u64 },
        13 HandshakeDone,
        14 NewToken,
        15 AckFrequency { 1 sequence: u32 },
        /// One whose sender asked to hear of its outcome.
        16 Datagram { 1 id: u64 },
        17 MtuProbe,
        18 PathProbe,
        19 Draining,
    }

    message Received {
        1 ranges: Few<Range>,
        /// Anything below this is treated as a duplicate (RFC 9000 13.2.3).
        2 floor: u64,
        3 largest_time: Time,
        4 ack_deadline: Time,
        /// No ACK leaves before the deadline.
        5 is_held: bool,
        6 ecn: Option<EcnCounts>,
        7 eliciting_unacked: u16,
        8 has_news: bool,
        9 withheld: Option<Box<Withheld>>,
        /// A close waits until then for the repeat of a late packet.
        10 repeat_until: Time,
    }

    /// What keeps an ACK from confirming discarded data.
    message Withheld {
        1 packets: Vec<WithheldPacket>,
        2 forgotten_below: u64,
        /// It is ignored.
        3 notices: Vec<u64>,
        /// Streams whose discarded data has been acknowledged, while the peer may not know of that.
        4 warned: Vec<u64>,
        5 stops: Stops,
    }

    /// It has been processed, and is not acknowledged until the peer knows of its streams' stops.
    message WithheldPacket { 1 number: u64, 2 arrived: Time, 3 ecn: Ecn, 4 policy: AckPolicy, 5 streams: Vec<u64>, }

    message Stops {
        /// The warned streams whose stop goes ahead of every ACK.
        1 stopping: Vec<u64>,
        2 sent: StopsSent,
    }

    message StopsSent { 1 packets: Vec<u64>, 2 spans: Vec<StopSpan>, }

    /// A run of those packets that all had a stream's stop.
    message StopSpan { 1 stream: u64, 2 first: u64, 3 last: u64, }

    message Recovery {
        1 rtt: Rtt,
        2 congestion: Congestion,
        3 mtu: Mtu,
        4 ack_frequency: AckFrequency,
        /// `None` if we do not mark.
        5 ecn: Option<EcnValidation>,
        6 bytes_in_flight: u64,
        7 packets_lost: u32,
        8 pto_count: u8,
        9 peer_ack_delay_exponent: u8,
        /// How much later than a round trip reordered packets have been acknowledged.
        10 lateness_us: u32,
    }

    message Rtt { 1 smoothed_us: u32, 2 variance_us: u32, 3 latest_us: u32, 4 min_us: Option<u32>, }

    /// Of a controller only its window passes, so that the reader may have another.
    message Congestion {
        /// Packets acknowledged, and runs of them lost, lately and with no controller.
        1 packets: u16,
        2 losses: u16,
        3 window: Option<u64>,
        4 is_slow_start: bool,
    }

    /// RFC 9000 14.3.
    message Mtu {
        1 size: u16,
        2 ceiling: u16,
        /// The smallest size that failed in this search.
        3 failed: Option<u16>,
        4 attempts: u8,
        5 full_packets: u8,
        6 suspicious_rounds: u8,
        7 next_probe: Time,
        8 suspect_size: u16,
        9 full_acked_below: u64,
    }

    message AckPolicy { 1 threshold: u16, 2 delay_us: u32, 3 reports_reordering: bool, }

    message AckRequest { 1 threshold: u16, 2 delay_us: u32, }

    message AckFrequency {
        /// What the peer has asked of us.
        1 ours: AckPolicy,
        2 next_peer_sequence: u64,
        /// The longest that the peer may now hold an ACK, and its max_ack_delay.
        3 peer_delay_us: u32,
        4 peer_default_delay_us: u32,
        /// What we last asked of it.
        5 requested: AckRequest,
        6 sequence: u32,
        7 request: Delivery,
        8 unprompted_bytes: u32,
        9 is_prompting: bool,
        10 probation: u16,
        11 has_lost: bool,
    }

    numbered Ecn { 0 NotEct, 1 Ect1, 2 Ect0, 3 Ce, }

    message EcnCounts { 1 ect0: u64, 2 ect1: u64, 3 ce: u64, }

    /// RFC 9000 13.4.2.
    message EcnValidation { 1 marked: u64, 2 reported: EcnCounts, 3 validated: bool, 4 silent_rounds: u8, 5 failed: bool, }
}

// Streams and flow control (RFC 9000 2 to 4).
schema! {
    message Streams<'a> {
        1 open: Vec<Stream<'a>>,
        2 send_order: SendOrder,
        /// Bytes sent for the first time, the peer's MAX_DATA, and our DATA_BLOCKED.
        3 sent: u64,
        4 send_limit: u64,
        5 blocked_frame: Delivery,
        /// The part of the peer's credit that bulk may not use.
        6 credit_kept_back: u16,
        7 credit: Credit,
        8 our_bidirectional: OurStreams,
        9 our_unidirectional: OurStreams,
        10 their_bidirectional: TheirStreams,
        11 their_unidirectional: TheirStreams,
        /// The initial window that we give, and the widest that one has had to be.
        12 window: u32,
        13 learned_window: u32,
        /// The initial windows that the peer gives for our streams, and for its own.
        14 peer_window_bidirectional: u64,
        15 peer_window_unidirectional: u64,
        16 peer_window_own: u64,
        /// The bytes that were read on streams that have gone.
        17 read_on_gone: u64,
        /// Accepted bytes have been thrown away, so a close must not claim delivery.
        18 has_discarded: bool,
        /// The streams that the peer stopped when nothing was owed. Any below `stopped_below` may be one too.
        19 stopped: Vec<u64>,
        20 stopped_below: u64,
        21 peer_takes_reset_at: bool,
    }

    /// The order in which accepted bytes leave.
    message SendOrder {
        1 runs: Few<Run>,
        /// How many runs at the front have passed others, and how many more bytes may.
        2 passers: u16,
        3 passing_left: u16,
    }

    message Run { 1 stream: u64, 2 len: u32, }

    /// The connection's flow control, as the receiver.
    message Credit {
        1 received: u64,
        2 limit: u64,
        3 owes_limit: bool,
        4 window: u32,
        /// Credit is returned on reading, and this much is unread.
        5 limits_unread: bool,
        6 unread: u32,
    }

    message OurStreams {
        1 opened: u64,
        2 limit: u64,
        3 live: u32,
        /// The application was refused a stream, and has not been told that it may try again.
        4 waits: bool,
        /// The peer is to be told once that the limit is reached.
        5 asks: bool,
        6 blocked_frame: Delivery,
    }

    message TheirStreams {
        1 opened: u64,
        2 limit: u64,
        3 owes_limit: bool,
        /// Streams freed since the limit last rose, and by how many it rises at a time.
        4 freed: u16,
        5 step: u16,
    }

    message Stream<'a> {
        1 id: u64,
        2 send: Sending<'a>,
        3 receive: Receiving<'a>,
        /// When it last sent or changed.
        4 waiting_since: Time,
        /// It has long held nothing, and none of its times matter.
        5 is_dormant: bool,
        6 was_dormant: bool,
        /// That of the peer's stop.
        7 caveat: Option<Caveat>,
    }

    numbered Caveat { 0 Early, }

    /// A half that the stream lacks is `Done`.
    numbered SendState { 0 Open, 1 Finished, 2 Reset, 3 Done, }

    numbered WriteSize { 0 Message, 1 Bulk, }

    numbered EarlyRepeat { 1 Never, 2 WhenOverdue, 3 Eager, }

    message Sending<'a> {
        1 state: SendState,
        /// Of its FIN or RESET_STREAM.
        2 ending: Delivery,
        3 owed: Owed<'a>,
        /// The offset of the first byte that has never left, and how many have been accepted beyond it.
        4 sent: u64,
        5 unsent: u64,
        /// The peer's MAX_STREAM_DATA, and our STREAM_DATA_BLOCKED.
        6 limit: u64,
        7 blocked_frame: Delivery,
        8 reset: Option<Box<StreamReset<'a>>>,
        /// The application has heard how it ended.
        9 outcome_told: bool,
        /// A send of this size took less than it was given.
        10 awaits: Option<WriteSize>,
        11 priority: i32,
        12 early_repeat: Option<EarlyRepeat>,
        /// A drain does not wait for its end.
        13 is_lasting: bool,
        /// The largest message in the backlog, and the backlog's bytes that were posted while we were late.
        14 largest_post: Range,
        15 excused: u64,
        /// It begins with a layer's prefix. If it is reset, `ending` is about that prefix, and RESET_STREAM follows its ACK.
        16 is_prefixed: bool,
        /// The messages behind `largest_post` that no later one is as large as.
        17 runners_up: Vec<Range>,
    }

    message StreamReset<'a> { 1 code: u64, 2 error: SendError<'a>, }

    /// The bytes of a stream that the peer has yet to acknowledge.
    message Owed<'a> {
        /// All before this offset is acknowledged.
        1 start: u64,
        /// They begin `overlap` bytes before `start`.
        2 pieces: Vec<Piece<'a>>,
        3 overlap: u64,
        4 acked: Vec<Range>,
        5 lost: Vec<Range>,
    }

    choice Piece<'a> {
        1 Own { 1 bytes: Gathered<'a> },
        /// A part of a chunk that has passed once for all its holders, under its address and length in the writer.
        2 Shared { 1 address: u64, 2 chunk_len: u64, 3 offset: u64, 4 len: u64 },
    }

    /// Where the application stands on a receiving half. One that the stream lacks is `Gone`.
    numbered ReaderState {
        /// It has been offered all there is.
        0 Current,
        /// It is being offered something.
        1 Reading,
        /// There is something to offer it.
        2 Behind,
        /// It has yet to hear of the peer's reset.
        3 Reset,
        /// It has yet to hear that the stream was stopped for holding too much.
        4 Overflowed,
        /// It has heard the end, and has credit to return.
        5 Lingering,
        6 Gone,
    }

    /// How far STOP_SENDING has got.
    numbered Stop {
        0 Unasked,
        /// It waits while the stream's finished sending half is on its way.
        1 Dropped,
        2 Urgent,
        /// The peer has acknowledged it, reset the stream, or sent all of it.
        3 Needless,
        /// It leaves with a caveat.
        4 Early,
        /// The application discards the stream, and the peer may go on.
        5 Never,
    }

    message Receiving<'a> {
        1 reader: ReaderState,
        /// The offset that the application has taken, and how far beyond it the highest byte seen lies.
        2 consumed: u64,
        3 ahead: u64,
        4 size_is_final: bool,
        5 unread: Option<Unread<'a>>,
        /// Our MAX_STREAM_DATA.
        6 limit: u64,
        7 owes_limit: bool,
        8 window: u32,
        /// The application returns credit itself, and has yet to for this many bytes.
        9 defers_credit: bool,
        10 withheld: i32,
        /// When the limit last rose, and when the half last made progress.
        11 raised_at: Time,
        12 progressed_at: Time,
        /// Half windows before the window may grow.
        13 probation: u8,
        14 reset_code: u64,
        15 stop: Stop,
        16 stop_code: u64,
        17 owes_stop: bool,
        /// It was stopped for holding too much, and the peer has not acknowledged that.
        18 unannounced_overflow: bool,
        /// The reader is offered this much before it hears of the reset.
        19 reliable_size: u64,
        20 lift: Lift,
    }

    /// The plain STOP_SENDING that follows one with a caveat. Without it the peer waits, but nothing is confirmed.
    numbered Lift { 0 Needless, 1 Undecided, 2 Due, }

    /// Bytes that have been acknowledged and not read, in order or not.
    message Unread<'a> { 1 read: u64, 2 fragments: Vec<Fragment<'a>>, }

    message Fragment<'a> { 1 offset: u64, 2 bytes: &'a [u8], }
}

// Unreliable datagrams (RFC 9221).
schema! {
    message Datagrams<'a> {
        1 queue: Vec<Datagram<'a>>,
        /// None of them expires before this.
        2 expiry: Time,
        /// Datagram bytes sent that stream bytes have not matched since.
        3 lead: u64,
        /// What the application has yet to hear.
        4 outcomes: Vec<DatagramNews>,
    }

    message Datagram<'a> { 1 data: &'a [u8], 2 expiry: Time, 3 key: Option<u32>, 4 id: Option<u64>, }

    message DatagramNews { 1 id: u64, 2 outcome: DatagramOutcome, }

    numbered DatagramOutcome { 0 Acknowledged, 1 Lost, 2 Expired, 3 Replaced, 4 Dropped, }
}

// Connection IDs (RFC 9000 5.1) and paths (8 and 9).
schema! {
    message Ids<'a> { 1 local: LocalIds<'a>, 2 peer: PeerIds<'a>, 3 in_use: IdInUse, }

    /// Which of our IDs the peer sends to. With the gateway's number and the connection's slot and tag, that is all of it.
    message IdInUse { 1 config_id: u8, 2 epoch: u16, 3 counter: u32, }

    message LocalIds<'a> {
        1 unacknowledged: Vec<NewId<'a>>,
        /// The sequence numbers that the peer has not retired.
        2 active: Few<u32>,
        3 next_sequence: u64,
        4 retire_prior_to: u64,
        5 counter: u32,
        /// What the oldest IDs that we have not asked the peer to retire were minted for.
        6 stamp: Stamp,
        7 stale: bool,
        8 wanted: u8,
    }

    message Stamp { 1 config_id: u8, 2 epoch: u16, 3 partition: u16, }

    message NewId<'a> { 1 sequence: u64, 2 retire_prior_to: u64, 3 issued: IssuedId<'a>, 4 unsent: bool, }

    message IssuedId<'a> { 1 id: &'a [u8], 2 token: &'a [u8], }

    message PeerIds<'a> {
        1 current: PeerId<'a>,
        2 spare: Few<PeerId<'a>>,
        3 retiring: Vec<RetiringId<'a>>,
        4 retire_prior_to: u64,
        5 retired: Few<Range>,
    }

    message PeerId<'a> {
        1 sequence: u64,
        2 id: &'a [u8],
        3 token: Option<&'a [u8]>,
        /// It belongs to a route.
        4 is_taken: bool,
        /// A packet has been sent to it.
        5 is_used: bool,
    }

    /// The ID is `held` until its RETIRE_CONNECTION_ID first leaves.
    message RetiringId<'a> { 1 sequence: u64, 2 unsent: bool, 3 held: Option<PeerId<'a>>, }

    message Route { 1 remote: Ip, 2 port: u16, 3 flow_label: u32, 4 scope: u32, 5 local: Ip, }

    message Path<'a> {
        1 route: Route,
        /// What may still be sent there, until it is validated.
        2 budget: Option<u32>,
        3 validation: Option<Box<Validation>>,
        4 frames: Vec<PathFrame<'a>>,
        /// The peer's IDs that other routes have, and when those are released.
        5 ids: Vec<PathId>,
        6 ids_expire: Time,
    }

    message PathId { 1 route: Route, 2 sequence: u64, }

    /// A PATH_RESPONSE or PATH_CHALLENGE that is to be sent once.
    message PathFrame<'a> { 1 route: Route, 2 id: &'a [u8], 3 is_response: bool, 4 token: u64, 5 budget: u64, }

    message Validation {
        1 route: Route,
        2 budget: Option<u32>,
        /// The last validated route, and whether the two have one ID.
        3 previous: Option<Route>,
        4 shares_id: bool,
        5 challenges: Vec<Challenge>,
        /// Those of routes that the client has left.
        6 displaced: Vec<Challenge>,
        7 next_challenge: Time,
        8 next_old_challenge: Time,
        9 attempts: u8,
        10 deadline: Time,
        11 in_flight_max: u64,
    }

    message Challenge { 1 route: Route, 2 token: u64, 3 sent: Time, 4 packet_number: u64, 5 padded: bool, }
}

// The handshake.
schema! {
    message Handshake<'a> {
        /// Each until its keys are dropped.
        1 initial: Option<Level<'a>>,
        2 handshake: Option<Level<'a>>,
        3 tls: Option<Tls<'a>>,
        4 ids: HandshakeIds<'a>,
        5 early_packets: EarlyPackets<'a>,
        6 defers_key_update: bool,
        7 deadline: Time,
        8 last_sent: Time,
        9 early_repeats: u8,
        10 peer_has_validated_us: bool,
        11 peer_id_limit: u64,
        /// Packets that failed to open before there were 1-RTT keys to count them.
        12 forgeries: u64,
    }

    message Level<'a> { 1 keys: LevelKeys<'a>, 2 space: Space, 3 crypto: CryptoStream<'a>, }

    /// It is `finished` once TLS has gone on to the next level.
    message CryptoStream<'a> { 1 outgoing: Owed<'a>, 2 sent: u64, 3 incoming: Unread<'a>, 4 finished: bool, }

    /// TLS is over if it has neither.
    message Tls<'a> { 1 hello: Option<Hello<'a>>, 2 awaiting: Option<AwaitingFinished<'a>>, }

    /// Our transport parameters, and the ClientHello so far.
    message Hello<'a> { 1 parameters: Cow<'a, [u8]>, 2 received: Cow<'a, [u8]>, }

    /// The client's Finished as it must be and as far as it has come, and what follows from it.
    message AwaitingFinished<'a> {
        1 expected: Cow<'a, [u8]>,
        2 received: Cow<'a, [u8]>,
        3 keys: Keys<'a>,
        4 tickets: Cow<'a, [u8]>,
        5 peer: Peer<'a>,
    }

    /// RFC 9000 7.3.
    message HandshakeIds<'a> {
        1 local: &'a [u8],
        2 peer: Option<&'a [u8]>,
        3 original: &'a [u8],
        4 retry: Option<&'a [u8]>,
    }

    /// Those that came before their keys.
    message EarlyPackets<'a> { 1 packets: Vec<EarlyPacket<'a>>, 2 has_new_keys: bool, }

    message EarlyPacket<'a> { 1 bytes: Cow<'a, [u8]>, 2 route: Route, 3 ecn: Ecn, }

    /// What follows the handshake: tickets, HANDSHAKE_DONE and NEW_TOKEN.
    message Confirmation<'a> {
        1 tickets: CryptoStream<'a>,
        2 done: Delivery,
        3 token: Cow<'a, [u8]>,
        4 token_state: Delivery,
    }

    /// What the handshake established. TLS allows no empty protocol, name or chain, so those stand for none.
    message Peer<'a> {
        1 alpn: &'a [u8],
        2 server_name: &'a str,
        3 certificates: Vec<&'a [u8]>,
        4 resumed: bool,
        5 offered_issuers: Vec<&'a [u8]>,
    }
}

// Closing (RFC 9000 10.2).
schema! {
    /// It has exactly one of these.
    message Closing<'a> {
        1 winding_down: Option<WindingDown<'a>>,
        2 flushing: Option<Flushing<'a>>,
        3 ended: Option<Ended<'a>>,
    }

    message CloseFrame<'a> { 1 is_applications: bool, 2 code: u64, 3 reason: &'a str, }

    /// It is open, and a drain waits to close it.
    message WindingDown<'a> { 1 drain: Drain, 2 frame: CloseFrame<'a>, }

    /// The peer is told of the `promised` time in a DRAINING frame, which `notice` follows.
    message Drain { 1 began: Time, 2 promised: Time, 3 deadline: Time, 4 notice: Delivery, }

    /// A close waits for the peer to acknowledge what was accepted.
    message Flushing<'a> { 1 frame: CloseFrame<'a>, 2 manner: Manner, 3 deadline: Time, }

    numbered Manner { 0 Graceful, 1 Drain, 2 Abort, 3 Stop, }

    /// The closing state, or without a frame the draining state.
    message Ended<'a> {
        1 error: ConnectionError<'a>,
        2 frame: Option<CloseFrame<'a>>,
        3 owes_close: bool,
        /// The close that is owed has left in 1-RTT, ahead of the handshake's levels.
        4 has_sent_ahead: bool,
        /// When it may be dropped. The first close that leaves moves that, unless it is final.
        5 until: Time,
        6 is_until_final: bool,
        7 datagrams_received: u32,
        8 is_application_told: bool,
        9 farewell: Option<Farewell<'a>>,
        10 repeats: Option<Repeats>,
    }

    /// A close is repeated until it is answered, for at most `patience_us` from its first copy.
    message Repeats { 1 patience_us: u64, 2 copies: u8, 3 first_at: Time, 4 next_at: Time, }

    /// The end of a layer's stream, which tells the peer of the close ahead of the frame.
    message Farewell<'a> { 1 stream: u64, 2 offset: u64, 3 data: Cow<'a, [u8]>, 4 leaves_at: Time, }

    choice ConnectionError<'a> {
        1 Closed { 1 delivered: bool },
        2 PeerClosed { 1 code: u64, 2 reason: &'a str },
        3 Failed { 1 error: TransportError<'a> },
        4 PeerFailed { 1 error: TransportError<'a> },
        5 Reset,
        6 TimedOut,
        7 HandshakeTimedOut,
        8 Unreachable { 1 reason: &'a str },
        9 VersionMismatch,
        10 EndpointStopped,
        11 Moved,
        12 MoveUnanswered,
    }

    message TransportError<'a> { 1 code: u64, 2 reason: &'a str, }

    choice SendError<'a> {
        1 Stopped { 1 code: u64 },
        2 Reset { 1 code: u64 },
        3 Overflow,
        4 NotOpen,
        5 ForeignGroup,
        6 Connection { 1 error: ConnectionError<'a> },
        7 GroupLost,
        8 NoGreeting,
    }
}

// Groups. Their members come back with the connections' handlers.
schema! {
    /// A group that owes a member messages or a turn. Offsets count from the start of its `log`.
    message Group<'a> {
        1 name: u64,
        2 log: Vec<Piece<'a>>,
        /// Those that are not simply at its head. The ones that await room come first, in their order.
        3 members: Vec<Member>,
    }

    message Member {
        1 slot: u32,
        2 tag: u64,
        3 stream: u64,
        /// `None` if it gets no messages.
        4 cursor: Option<u64>,
        /// It has left, and gets the log up to here, and then perhaps a FIN.
        5 end: Option<u64>,
        6 ends_with_fin: bool,
        /// It waits to publish.
        7 awaits_room: bool,
        /// Its own messages, which it does not get.
        8 own: Vec<Range>,
        /// Its record as a slow member, and the part of its lag that is its own doing.
        9 strikes: u8,
        10 own_lag: u64,
    }
}

// The async handles. This is their handler's bytes.
schema! {
    message Handles<'a> {
        /// The application's own.
        1 state: &'a [u8],
        /// Those that the application has parked, or has yet to accept.
        2 streams: Vec<HandlesStream<'a>>,
        /// These three wait to be read.
        3 path_changes: Vec<Route>,
        4 datagrams: Vec<&'a [u8]>,
        5 outcomes: Vec<DatagramNews>,
    }

    message HandlesStream<'a> {
        1 id: u64,
        /// What each half was parked with.
        2 send_state: Cow<'a, [u8]>,
        3 recv_state: Cow<'a, [u8]>,
        /// The application has yet to come to the receiving half's end, or to drop it.
        4 is_reading: bool,
        5 inbox: Inbox<'a>,
        6 send_end: Option<SendEnd<'a>>,
        /// The name of the group that it has joined.
        7 group: Option<u64>,
    }

    message Inbox<'a> {
        1 bytes: Cow<'a, [u8]>,
        /// Bytes that were read, and whose credit has not been returned.
        2 owed: u32,
        /// Unread bytes whose credit has been.
        3 prepaid: u32,
        4 end: Option<ReadEnd<'a>>,
    }

    /// Without an error, all was delivered.
    message SendEnd<'a> { 1 error: Option<SendError<'a>>, }

    /// Without an error, it is the FIN.
    message ReadEnd<'a> { 1 error: Option<ReadError<'a>>, }

    choice ReadError<'a> {
        1 Reset { 1 code: u64 },
        2 Overflow,
        3 Connection { 1 error: ConnectionError<'a> },
        4 Dropped,
        5 GroupLost,
    }
}
