# dials-7: with long frames, a failover spent 10 s on each dead server

**Found by** a model that tested the clients and connectors. engine-3's fix caused it, and its file had called that a cost.

**How it showed.** 11.2 to 11.4 s with frames of 600 ms, where 0.2.0 took 3.5 s.

**Cause.** Every stall began `dial_timeout` anew.

**Fix.** Only one does, in each dial.

**Test.** `a_client_whose_every_frame_is_long_still_leaves_a_dead_server` failed with the fix turned off. **The finder's script still fails:** 5.8 to 6.0 s, on a busy machine. Its control passes.

**Cost.** Such a client waits up to twice `dial_timeout`. Two long absences in one dial can skip a healthy server. A tester saw that with frames of 2.5 s on TCP: one phone had not connected after 30 s, where all had within 12.5. So this fix may have to be undone.
