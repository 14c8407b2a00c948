# dials-8: a gateway's pause cost a phone its healthy tunnel

**Found by** a model that tested the clients and connectors. routes-5's fix caused it.

**How it showed.** After a pause of 1.5 s behind a TCP balancer that rewrites addresses, 6 of 20 phones timed out, and 8 waited 6 to 26 s.

**Cause.** The old tunnel was hung up as soon as any ferry accepted a new one. That is no evidence that the new one reaches the gateway.

**Fix.** The tunnel that last brought an answer stays until another has. Until the new one is heard, datagrams go by both, and an ACK by the old one takes the phone back to it.
Any other datagram is not enough, since a tunnel can work only downwards. My first form sent no copies, and failed after a pause of 4 s.

**Test.** `a_gateways_pause_does_not_cost_a_phone_the_only_tunnel_that_reaches_it` failed with the fix turned off. The finder's script and its control passed one run each: none of 20 phones waited.

**Cost.** A ferry has up to two tunnels for each phone while its gateway is silent.
