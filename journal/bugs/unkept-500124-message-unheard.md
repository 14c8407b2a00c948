# With one copy of each log, a living gateway's message went unheard (open)

**Found by** a fresh seed of `--groups --unkept`, 1799544283500124, which a model ran. The 499 beside it passed.

**How it shows.** Every gateway poses as 0.2.0, under many faults at once. A member with no error lacks a message that a gateway accepted after that member's greeting. The message was never confirmed, and that gateway was not killed.

**Cause.** Untraced. It may be [known-1](known-1-one-copy-of-a-log.md), which stays while a 0.2.0 gateway runs, or the checker's fault.

**Test.** `a_living_gateways_message_is_heard_although_logs_have_one_copy` plays the seed, and is expected to fail. A change of timing can make it pass without a fix.

**The seed now fails in another way.** It loses the message at 5c980406. Since a server repeats its aborts and drains' notices have ACKs, it takes another course, and ends with "group leak": two groups and two logs, of 371,712 bytes, are left after
the last drain. That is untraced too, and we have not shown which change moved the seed. The 149 seeds after it pass, before and since. The test expects the leak, so nothing in today's tree shows the loss, which is not fixed.
