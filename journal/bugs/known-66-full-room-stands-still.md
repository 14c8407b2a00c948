# A room of long messages stood still while its log shrank

**Found by** a model that checked a record of clients against every promise, as the rest of [tally-2](tally-2-full-rooms-stand-still.md).

**How it showed.** Past half of the memory budget, members that had heard everything got nothing for 9 to 38 s.

**Cause.** A log above its bound took a message only once it had freed twice its length, and none while a member was blamed. A cluster's replica earned nothing at
all: it withheld its ack until the log was down to its bound, which stopped the room on every gateway.

**Fix.** A log that has taken nothing for a second, while a member on any gateway has heard all of it, takes one message unearned. A replica sends one ack. That holds
up to seven eighths of the budget. Beyond it publishers wait for what the log earns, as before.

**What lost.** Paying after the message, and not before, would pass the old test and only move the wait to the second message, so it was not built. Sparing a blamed
member was built: the cluster's test showed that the room then stands still for that member's 9 s.

**Tests.** `a_room_of_only_long_messages_goes_on_while_its_log_shrinks`, `a_member_that_has_heard_all_never_waits_three_seconds_for_a_publisher_that_waits` and
`a_room_goes_on_while_one_gateways_log_shrinks_to_a_bound_that_was_cut`. Each failed without the fix.

**Cost.** A log can grow by a message a second while memory is short, so newcomers are refused sooner, and a blamed member has more to make up. Not timed.
