# A partition that was dropped under pressure spun for ever

**Found by** seed 8100202210, which gave no verdict in 60 s. We had guessed that it was one more day of idle probing. A profile with call graphs put all of its time in `Partition::drop`.

**Cause.** The drop gives turns until none is owed. An idle phone's change of address waits until nobody is late, and the socket's last wait counts as lateness. No socket is read
in the drop, so that figure never fell. A worker that ended while its socket was behind, just after an idle phone had moved, kept its core and was never joined.

**Fix.** The drop sets the socket's wait to zero.

**Test.** The seed is in `failed_seeds.txt`, and takes 60 ms.
