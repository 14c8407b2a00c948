# A pause in a path's validation was taken for its round trip

**Found** by the simulator: seeds 9200083055, 9200226440, 31415075846 and 31415086326, `P5 round trip`. A model that reviewed the transport traced them to one cause.

**Cause.** A PATH_RESPONSE waited through the gateway's pause, and its age became the new path's round trip, which stretched every timer. ACKs were guarded against that, and challenges only if the socket showed the wait.

**Fix.** A challenge from before our own stall can only lower the round trip.

**A sibling.** A dial's race took the whole time until the first answer for a round trip. After a suspend of 4 s it so waited 12 s for a network that had answered once and then died. That time now counts from the stall's end.

**Tests.** `a_pause_that_holds_up_a_path_response_is_not_taken_for_the_new_paths_round_trip` gave 2.011 s for a path of 20 ms. `a_suspend_in_a_dial_does_not_stretch_the_wait_for_a_network_that_answers_only_once` has the sibling. The four seeds pass.

**Cost.** A slower new path that is validated across a stall begins with the old one's round trip, until its first ACK. Not timed.
