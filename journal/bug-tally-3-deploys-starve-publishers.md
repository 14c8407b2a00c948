# tally-3: repeated deploys starve a full room's publishers

**Found by** a model that checked a record of clients against every promise.

**How it showed.** With a budget of 2 MiB and repeated deploys, senders in full rooms waited 14, 17 and 43 s, against 6.7 s
without deploys. Nothing was lost.

**Cause.** In a script, the order of the publishers that wait does not pass a take-over. They form a new line in the order of their connections' turns.

**Fix.** None is in. Saving members in the order of the line, and putting them back in it, passed the test, but was not ready in time.

**Test.** `the_publishers_of_a_full_room_get_in_by_turns_…` is expected to fail: eight speakers get 1 to 9 turns.

**Cost.** None.
