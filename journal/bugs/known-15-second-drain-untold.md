# A second drain was not announced

**Found** by reading, and [written into the manual](stale-time-after-a-second-drain.md). A model that listed the known bugs held it against P1.

**Cause.** The server sent one DRAINING frame, and a client kept the first.

**Fix.** A drain that shortens the time sends the frame again, and a client takes the shorter time. `draining` then gives it. An ACK that may be for an earlier copy does not count for the new one.

`on_draining` is promised to be called once, so the shorter time has an event of its own: `on_drain_hastened`, `Connection::drain_hastened`, and another `DRAINING` in C.

A notice can also wait through an idle phone's suspend, which that phone cannot measure. The server can: it has had to repeat the notice. So the ACK of a repeated
notice is followed by one fresh copy, and the same event corrects the phone.

**What is left.** Such a phone's first answer is too long for a round trip, and stays too long by a pause that is shorter than a probe timeout. To count all of an idle phone's sleep
against the notice would tell most phones that they have no time. A phone of 0.2.0 keeps the first time.

**Tests.** `a_phone_learns_the_time_of_a_second_drain_whenever_that_comes_and_although_a_copy_is_lost`. `a_phone_that_does_not_ask_again_is_told_of_a_second_drains_time` was an
expected failure, and now heeds the new event. `a_notice_that_waited_through_an_idle_phones_pause_is_corrected_at_once` failed without the fresh copy.
`a_notice_that_waited_through_an_idle_phones_pause_promises_no_more_than_the_server_did` judges the first answer. It was expected to fail until [the notice was timed from its ACK](../limits-of-endings.md#known-15-a-drains-time-after-a-suspend).

**Cost.** One more frame for each connection, and another after a repeat. Not timed.
