# pages-1: a tunnel that worked only downwards was kept for good

**Found by** a model that tested clients and connectors.

**How it showed.** A gateway was evacuated beside a ferry that ran on. 12 of 12 of its phones stood still for over 30 s, and were reset.

**Cause.** Any datagram counted as the tunnel's answer, and the new owner's probes still came down it.

**Fix.** A tunnel in use owes an answer for as long as its connection owes an ACK. See [the design](../routes-by-evidence.md).

**Test.** `a_tunnel_that_works_only_downwards_is_replaced`, which failed without the fix. The finder's script passed in one run, as did its control: 0 of 4 were lost, and the longest wait was 0.6 s.

**Cost.** A server that withholds ACKs for over a second costs its ferry a handshake. It was not timed.
