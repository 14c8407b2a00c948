# frames-3: after new addresses, a phone times out beside a route by TCP that works

**Found by** a model that tested the fixes of clients and closes. The code before dials-11's fix has it too.

**How it shows.** After a narrow Wi-Fi, a flap, a suspend of 2 s and new addresses, only the cellular network's TCP carries full datagrams. 19 of 20 phones timed out, and none in the control.

**Cause.** The qlog shows four challenges and moves that took the four spare IDs, all by routes that answer probes and lose padded responses. The tunnel that worked opened last, and found none.

**Fix.** With no spare left, a tunnel goes by the ID of UDP on the same network to the same address. [Why that links nothing](../scarce-ids.md#a-tunnel-borrows).

**Tests.** `a_tunnel_takes_the_id_that_udp_has_spent_on_its_network` and `it_may_be_the_id_in_use` failed without it. The finder's script passed three runs of 20 phones, and its control one.

**What is left.** Those phones waited up to 2.7 s, where P5 gives 2 s and three round trips, since the challenges have backed off by the time that the tunnel answers.

Waits of up to 5 s had [another cause](dials-11-server-has-no-id-for-the-tunnel.md).

**Cost.** None measured.
