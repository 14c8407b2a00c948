# A dial by TCP failed if its tunnel was cut before it opened

**Found by** [the outside check](../outside-check-of-0.2.0.md), once in 57 runs. A change of ECMP's members gave the flow to another machine, which reset it.

**Cause.** The first tunnel that failed to open made its route unreachable, and a dial with no other route then failed at once.

**Fix.** A quick first failure is followed by one more dial, within 100 ms, with the datagrams that waited. A ferry that is really down is reported that much later.
One that does not answer is still reported after the first 5 s.

**Rejected.** Dialling until the handshake times out would hide a wrong port or certificate for 10 s.

**Test.** `a_dial_outlasts_a_tunnel_that_is_cut_before_it_opens`.
