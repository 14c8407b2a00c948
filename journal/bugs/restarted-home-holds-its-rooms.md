# A home that was killed and restarted held its rooms up for 2.5 s

**Found by** `faults.py killed_in_evacuation`. The simulator shows it once the restart comes 0.8 to 1 s after the kill, and not at once.

**Cause.** A gateway that is entering may take a log at any moment, so no other begins the groups that it ranks first for. Entering must therefore be quick, and was not.

1. It waited for a lease from every judge that it heard, itself included, and a judge gives none in its first 1.3 s.
2. A member learned of it in one beat and said so in the next, which is up to 600 ms.

| option | why not |
|---|---|
| Stay off the rolls until its own judge is ready | Another judge's restart would hold it up just the same. |
| Others begin its groups meanwhile | The inquiry could then miss a log that is on its way to the newcomer. |
| **A judge says that it is early, and is not waited for** | Built. A quorum that needs that judge still waits. The wait for all was only a courtesy to lists that are far apart. |
| **A member beats at once when it learns of a newcomer** | Built, up to 200 gateways. Beyond that, extra beats [feed an overload](large-cluster-stayed-out.md). |

Over 21 timings the rooms took 1,235 to 2,480 ms before, and 1,160 to 1,585 with both changes. They were not measured apart.

The new timing failed `a_gateway_whose_siblings_are_all_off_is_out_and_still_accepts_and_serves`, by an older fault. Beats for dead machines fill the handshake socket, and
answers then leave by the other. But the answer that first found it full was held until ARP gave up. That one now takes the other socket too.
