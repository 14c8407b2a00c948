# routes-6: a dial was given the failure of an earlier look-up on a dead network

**Found by** a model that tested the Rust client on changing networks.

**How it showed.** After a change of network, 5 of 5 dials failed with "cannot resolve" while other names worked.

**Cause.** The resolver joined a question to a pending one of any age.

**Fix.** A look-up answers only dials that were made before it began. Up to 16 run for one name, and further dials share the next.

**Test.** `a_dial_does_not_wait_for_an_earlier_dials_look_up`, which failed with the fix turned off by its constant. The finder's script passed in one run, as did its control: all 5 dials connected within 0.1 s.

**Cost.** A burst of dials makes more look-ups. It was not timed.
