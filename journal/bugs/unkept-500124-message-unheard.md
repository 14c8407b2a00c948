# With one copy of each log, a living gateway's message went unheard (open)

**Found by** a fresh seed of `--groups --unkept`, 1799544283500124, which a model ran. The 499 beside it passed.

**How it shows.** Every gateway poses as 0.2.0, under many faults at once. A member with no error lacks a message that a gateway accepted after that member's greeting. The message was never confirmed, and that gateway was not killed.

**Cause.** Untraced. It may be [known-1](known-1-one-copy-of-a-log.md), which stays while a 0.2.0 gateway runs, or the checker's fault.

**Test.** `a_living_gateways_message_is_heard_although_logs_have_one_copy` plays the seed, and is expected to fail. A change of timing can make it pass without a fix.
