# frames-2: loss behind a ferry still cost a phone its only good tunnel

**Found by** a model that tested the fixes of clients and closes. It is what [dials-8](dials-8-pause-costs-a-tunnel.md)'s fix had left.

**How it showed.** After 1.5 s of loss between ferry and gateway, 5 of 12 phones waited 11 to 14 s.

**Cause.** The kept tunnel got copies only once it was heard again, and a gateway that has received nothing says nothing.

**Fix.** It gets them until the new tunnel is heard.

**Test.** `a_gateways_pause_does_not_cost_a_phone_the_only_tunnel_that_reaches_it` now plays loss too, and failed there without it. The finder's script and its control pass.

**Cost.** Datagrams go twice for a round trip after each change of tunnel that a timer has caused.
