# known-2, at the home: a log and its senders were dropped by the clock

**Found by** the review of the cluster, which was a model's.

**How it showed.** One link that was cut for 20 s lost a message, although no gateway went out.

**Cause.** A home dropped a reader after 10 s away, its log 4 s later, and a sender's number after one or two minutes. What the absent gateway had sent could then
only be given up, since a repeat would not be known.

**Fix.** `log/senders.rs` keeps a *doubt* for each gateway that may repeat something. The log and those numbers stay until that gateway has had its answers, has
detached, says that it has no replica, or is off the list. A doubt holds no entries.

**Tests.** `one_cut_link_of_under_a_minute_loses_no_message` and `a_message_whose_answer_was_cut_off_for_minutes_is_confirmed_and_ordered_once` failed before.
There is no script for this half.

**Cost.** A dead gateway that stays on the list keeps the logs that it read, and their senders grow by 24 bytes and a map's overhead for each new member. Not timed.
