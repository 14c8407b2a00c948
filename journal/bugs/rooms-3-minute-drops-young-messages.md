# A cut's 60th second dropped messages that had waited only seconds

**Found by** a model that tested groups from outside.

**How it showed.** After a cut of 66 s a member lacked 38 of 41 messages, whose senders had closed with `delivered: true`.

**Cause.** After a minute with no home a replica gave up all that it held, since the home would forget its senders' numbers. It then accepted and dropped all that those members published.

**Fix.** A replica has no such clock, and the home remembers a sender for as long as its gateway may repeat it. Only what was sent to a log that cannot tell repeats is given up. Unsent messages never are.

**Test.** `all_that_is_published_in_a_cut_of_minutes_arrives_once_and_in_order`, `a_message_whose_answer_was_cut_off_for_minutes_is_not_repeated`. Each failed before.

**Script.** That of rooms-3 passed 1 of 1, and its control passed 1 of 1.

**Cost.** A gateway that stays cut off keeps those bytes in its budget. A home of 0.2.0 still forgets after a minute. What was sent to it is then given up, with an error for the publisher, and that publisher's later messages follow the gap. Not timed.
