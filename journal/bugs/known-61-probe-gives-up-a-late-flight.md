# A probe had a quarter of a late flight sent again

**Found** by the simulator: seed 179947897700437, `P5 waste`.

**Cause.** A probe that is no probe timeout's must fit the window (RFC 9002 7), and gives up the newest packets for that. After a loss had cut the window from 482 to 337 KB, that was all of the difference, which only lay in a paused peer's socket.

**Fix.** No room is made while more is beyond the window than probe timeouts can have added. Those go on, and need none.

*What failed:* to give up only as many bytes as the probe has. Keep-alives then stayed beyond the window, and `only_a_probe_timeout_passes_the_window_and_keep_alives_still_leave_every_two_seconds` refused that.

**Test.** `probes_do_not_give_up_a_flight_that_a_loss_has_left_beyond_the_window`, and the seed.

**Cost.** In that state a path that returns waits up to 1.5 s for the next probe, and probe timeouts back off no further than that. Not timed.
