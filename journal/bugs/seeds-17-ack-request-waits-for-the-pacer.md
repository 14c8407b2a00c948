# seeds-17: a request for an ACK waits for the pacer

**Found by** the simulator (`P1 deadline`, seed 7709771, which still fails at 93c6948b). A model traced it.

**How it showed.** On a round trip of 800 ms, accepted bytes left 37 ms after their deadline. Nothing was lost.

**Cause.** ACKs are thinned, and Keel is out of slow start with a window of 11,472 bytes.

1. 9,136 bytes are accepted. All of them fit the window, so the two packets that leave at once have no IMMEDIATE_ACK.
2. 2 ms later 1,132 more bytes are accepted, beyond the window. They need an ACK to leave.
3. The next packet asks for one, but the pacer holds that packet for 89 ms.
4. The ACK comes a round trip after that, and the last 365 bytes leave late.

**Test.** `bytes_that_are_accepted_beyond_the_window_keep_the_deadline_although_acks_are_thinned`, in `faults/deadlines.rs`, failed
before. Keel first sends 400 KB through 8 KB/s. Two packets then leave at once, the third asks after 115 ms, and the last bytes leave after 915 ms,
where 850 are allowed. The same script is in time with `ack_frequency` off.

**What failed.** Three scripts with CUBIC found the sender back in unpaced slow start, since an idle connection's controller is freed. With ticks
that kept the connection busy, CUBIC still sent seven packets or more at once, one of which asked, and the last bytes left after 798 ms.

**Fix.** While a slow pacer has more than a datagram to send, and nothing in flight has asked for an ACK, the sender asks as if bytes already waited beyond
the window. That is at most one more ACK in a round trip. Doing so at any pace made a sender with frames of 50 ms miss its deadline. Not tried: a packet of only IMMEDIATE_ACK that passes the pacer, or less room beyond the window.
