# routes-8: a dead second network failed every dial by a slow tunnel

**Found by** a model that tested the Rust client on changing networks.

**How it showed.** At a round trip of 600 ms with UDP blocked, 10 of 10 dials timed out.

**Cause.** A network's last route got 750 ms for four round trips, and the next network's ClientHello replaced its own.

**Fix.** The carrier tells the race when a tunnel has connected and when it has opened. The race stays on that network for as long as the remaining steps take at that pace.

**Test.** `a_dead_network_does_not_fail_a_dial_by_a_slow_tunnel`, which failed without the fix. The finder's script passed in one run, as did its control: all 10 dials connected in 2.9 s.

**Cost.** A slow proxy that accepts TCP and then says nothing delays the next network by up to three of its round trips and 250 ms. It was not timed.
