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

## What is left, past seven eighths

Two tests are expected to fail: `a_room_of_only_long_messages_goes_on_past_seven_eighths_of_the_budget` and `a_room_of_only_long_messages_goes_on_once_the_budget_is_nearly_spent`. No rule for taking messages can mend it.

A message enters whole, and its bytes are freed once the slowest member has them. Let that member take r bytes a second, and let each message have L. A listener that keeps up hears something in every 3 s only if a message enters in every 3 s.
If L is over 3 r, the log then grows by at least L / 3 − r a second, for as long as the publisher goes on. In those tests L is 512 KiB, and r about 100 KB. So with any budget one of three things must happen: the publisher waits L / r,
the slowest member is reset, or the budget is passed. That member is slow only because our worker is, so we choose the wait.

Moving the mark up would pass both tests, which watch for 3 and 5 s. It would put the same wait off by a few messages, and spend the eighth that keeps other streams from being ended.
Giving a quick listener its message slowly would keep its bytes moving, and bring no message sooner. Neither was built.

The wait is 2 L / r today, so that the log shrinks. For 1.5 r < L ≤ 3 r the stall is therefore our choice: a log that took in all that it freed would not stall, and would keep newcomers out for good.
