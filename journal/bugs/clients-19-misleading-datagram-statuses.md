# Two misleading datagram statuses in C (clients-19)

**Found by** a model that tested the C interface.

**How it showed.** After the server's close, `moorline_datagram_send` said "closed by this end". A datagram with `report_as` got no
outcome if the connection ended first. 3 of 3 each.

**Cause.** Rust's `DatagramError::Closed` has no cause, and Rust promises an outcome only "unless the connection ends first". The header
had neither limit.

**Fix.** The send gives the connection's own status. The C layer counts the outcomes that it owes, and gives DATAGRAM_LOST for the rest
before CLOSED. As with any loss, such a datagram may have arrived.

**Test.** `every_reported_datagram_has_one_outcome_before_closed_and_a_later_send_gives_the_cause`, in `moorline-ffi`.

**Cost.** One entry in a map for each reported datagram. Not measured.
