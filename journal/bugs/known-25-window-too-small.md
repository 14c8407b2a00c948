# known-25: a member that reads promptly is reset if its room says most of its window in a round trip

**Found by** the simulator's rooms. **It is open.**

**How it shows.** A phone whose `stream_window_max` is 128 KiB is 600 ms away, and its room says nine tenths of that in each round trip. It is reset as too slow.

**Cause.** Credit returns in steps, and a sender may get as little as the window less one step in a round trip. A step is half of a window, or [a quarter](../one-score.md#what-is-a-limit) of one that has 64 KiB or more and cannot grow.

**What failed.** Steps of a sixteenth passed the test below, and failed `an_eager_member_that_needs_a_tenth_of_the_budget_in_flight_is_not_reset`. That scene is at its limit: with one way longer by 0 to 5.5 ms, 9 of 12 runs fall short
with quarters, and 10 with sixteenths. So some other step might pass both by chance, and any step only moves the bound. It was not kept.

**Untried.** A window that cannot grow could keep no credit back once its peer has sent STREAM_DATA_BLOCKED. A reader on another thread reads after that frame has come, so each stream would have to remember it.

**Test.** `a_member_that_reads_at_once_keeps_up_with_a_room_that_its_window_can_carry` is expected to fail.
