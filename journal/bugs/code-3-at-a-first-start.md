# Members were lost while a cluster first formed

**Found by** starting 8 to 40 gateways in a random order in the simulator, each with a phone that joins three rooms at once.

**Cause.** A gateway that is not in loses its members after 3 s. That suits one that restarts. At a first start it also waits for its siblings,
so starts that were only 2 s apart lost members. And the count ran on once it was in, so a few more were lost as the cluster formed.

**Fix.** A gateway that has never been in lets members wait for 6 s, which is within the 7 s that the manual gives one that is out. The count begins again when it comes in.
Waiting without a limit would make a wrong list a stall, with no error.

| members lost | starts within 2 s | 3 s | 10 s |
|---|---|---|---|
| 8 gateways | 2, now 0 | 11, now 0 | 34, now 10 |
| 16 | 8, now 0 | 23, now 0 | 90, now 24 |
| 40 | 4, now 0 | 46, now 0 | 182, now 39 |

All that are left were lost before their gateway was first in.

**This is not the cause of [the 3,220 resets among 400 gateways](../replacements-traced.md#after-the-changes-to-moves)**, as was guessed there: `moorline fleet` already waited
until all were in. [Dials that buried a slow gateway](dials-bury-a-slow-gateway.md) were.

With 3, 8 and 12 gateways that came up 2 to 12 s apart, 15 runs lost no member of a gateway that was in. A member of one that is not in gets `GroupLost` every 6 s, as promised.
