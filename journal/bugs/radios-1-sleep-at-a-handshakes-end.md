# radios-1: a sleep at a handshake's end made a failover leave a healthy gateway

**Found by** a model that tested the clients' fixes. It is what engine-3 had left.

**How it showed.** 6 of 6 phones that slept for 12 s before the server had their Finished were reset, and went on to the second gateway.

**Cause.** The absence was held against the idle timeout, but the server had given up at its handshake's.

**Fix.** Until the handshake is confirmed, the shorter of the two counts.

**Test.** `so_does_one_that_slept_until_its_server_gave_up_waiting_for_the_handshakes_end` failed without it. The finder's script and its control lost 0 of 6, in one run each.

**Cost.** None.
