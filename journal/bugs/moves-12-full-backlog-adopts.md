# A listener whose backlog was full pulled phones from its siblings

**Found by** a model that tested moves between gateways from outside.

**How it showed.** It adopted 100 of 100, and they hung unaccepted.

**Cause.** Neither inviting nor adopting asked the service.

**Fix.** The room in the backlog, or `is_overloaded`, bounds invitations and [grants](../places-are-granted.md). Moved connections that wait for `accept` count against it.

**Test.** `no_connection_follows_its_packets_to_a_gateway_that_has_no_room`, which failed before, and `none_moves_to_a_listener_that_has_never_accepted_or_whose_backlog_is_full`.

**Its script** had no adoption, and no unanswered phone.

**Cost.** Each batch of moves waits a round trip for its grant, as it did for the sign of life before. Not timed.
