# Three faults on paths that carry only small packets (seeds-2)

**Found by** the simulator, and traced by a model.

| Seeds | How it showed | Cause | Fix |
|---|---|---|---|
| 1400076205, 1800076260 | A connection ended with CONNECTION_ID_LIMIT_ERROR. | The ACKs of its retirements rode in large packets, which were lost. New IDs came in small ones, which had no ACK because nothing was news. | A packet that forces retirements repeats the ACK, if the peer was heard within 2 s. A peer that lacks one asks again sooner. |
| 1375897845, 1393294399, 1800014468 | `P5 livelock`: a stream was repeated for hours. | A narrow path was given up after two idle timeouts, which were two days, so that no outage could pass for one. | 200 ACKs of small packets rule an outage out, and the wait is then a minute at most. |
| 1397704350, 1800010288 | `P5 livelock`: a worker woke 100 times a second for hours. | A few unacknowledged bytes passed a budget of 119 or 4,000 bytes, so it was checked every 10 ms. | No timer is set while the endpoint holds too little for anything to be evicted. |

**Rejected.**
- An ACK beside every new ID, the first ones too. That changes every handshake, and crowd 9 then missed its 3 s by 60 ms.
- Forgetting retirements past 64. RFC 9000 5.1.2 forbids it.
- A plain cap on the wait for a narrow path. It would end a connection over an outage that its idle timeout allows.
- Crediting the budget's checks in `P5 livelock`. They were the transport's waste.

**Left.** A sender none of whose packets is small gets no ACKs, cannot tell a narrow path from an outage in one direction, and still waits two idle timeouts. A gateway that holds
over 16 KiB past its mark still checks every 10 ms, as it must, so a seed with a day's timeout can still pass the cap on events that way.

**Tests.** `moorline-core/tests/faults/narrow_paths.rs`. Each fix has one that failed without it.

**Cost.** An ACK frame in each reissue. Time not measured.
