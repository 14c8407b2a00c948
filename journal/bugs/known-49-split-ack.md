# Accepted bytes left late beside many stopped streams

**Found** by a model that read [the design](../withheld-acks.md#how-many-stops-go-ahead-of-an-ack) a second time. A peer stopped more finished streams than a packet can name, and bytes behind a full window left a round trip late.

**Cause.** A discarded FIN is acknowledged only in its stop's packet, or after that stop's ACK. One ACK had room for 56 to 266 stops.

**Fix.** For a Moorline peer the ACK is split. Each further part names only some withheld packets, behind their own stops, and is sent once. A single packet that finishes more streams than one can stop still waits, and the parts that pass it have it taken for lost.

*What failed:* the first parts had only the stops that a packet was withheld for. Its other streams had places ahead of the first part, so they were confirmed when that one was lost.
`whichever_part_of_a_split_ack_is_lost_no_stopped_stream_is_confirmed` caught that. A packet now remembers every stream whose data it had discarded.

**Test.** `accepted_bytes_leave_in_time_beside_more_finished_streams_than_one_packet_can_stop`, which was expected to fail, and now has up to 390 streams.

**Cost.** One more packet beyond the congestion window for each packet's worth of stops. If a part is lost, its sender can take a few packets for lost, or stop using ECN. Not timed.
