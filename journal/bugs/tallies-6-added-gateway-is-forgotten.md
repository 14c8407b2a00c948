# tallies-6: an added gateway that was cut off for two minutes gave up acknowledged messages

**Found by** a model that tested the cluster from outside.

**How it showed.** It was cut off before the others had the new list. A listener heard a sender's first and third messages, with no error.

**Cause.** A home took a gateway that was out, and not on its own list, for gone for good.

**Fix.** A gateway is gone only once it has been *taken* off the list (`groups/newcomers.rs`).

**Test.** `an_added_gateway_loses_no_message_in_a_cut_of_minutes_before_the_others_have_the_new_list`, which failed before.

**Cost.** One that dies before any list has had it keeps the logs that it read, until it is listed and taken off or their homes restart. Not timed.
