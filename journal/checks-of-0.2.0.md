# The checks of 0.2.0, after its first fixes and features

[The referee's runs](cost-of-0.2.0.md) are apart, and so are the testers' records of [deploys](deploys-under-faults.md), [endings](endings-tested.md) and [moves](moves-tested.md).

| Check | At | Result |
|---|---|---|
| 80,000 fresh seeds, 1,000 rooms, 1,000 clusters and 400 of moves | `3bff47d5` | All pass. |
| 100,000 more, with 1,000 each of rooms, clusters and moves, and 48 crowds | `bb957571` | **One seed fails**, and one of moves made the simulator itself panic. Both are below. |
| The whole audit, on a machine that other work kept at a load of up to 35 | `98013c0b` | 35 rules were kept, none about data was broken, and two that need spare CPU were not judged. **`take-over delay` was broken** in 21 of 193,605 cases. |

## Seed 990004019 ([fixed since](bugs/resumed-streams-one-a-turn.md))

`P1 wake-up` failed: a reader that had called `resume_reading` was not offered its stream again in 3 s. Each handshake took its worker 300 ms, and more than a dozen of
the connection's streams had been resumed. The trace shows about one offer in each turn, and a turn every 300 ms. So it looks like a slow line and not
a lost wake-up, but the stream's own turn was not seen to come. An overloaded turn should offer every resumed stream something.

## Seed 990425 of moves (fixed)

The simulator's balancer takes the first bytes of every short datagram from a phone for an ID. Some decoded to gateway 50,092, which it ignored only the first time.
That they were a phone's stateless reset is a guess. The transport was not involved.

## The audit's broken rule (open)

The five cases that it printed are handshakes that were refused as "overloaded" in one take-over of the lane `recorder-deploys`. That server is on the handles, held 3,700
connections, and was being replaced about three times a second. Its successor's workers were full for a second, with a queue delay of over 100 ms. The gateway's own lane had no
delay over 63 ms in 55 take-overs. It fits the known issue that a take-over short of CPU refuses newcomers, but also [the longer wait of parked streams](parked-streams-cost.md).
0.1.0 was not run beside it, so a regression is not ruled out.

## After the speed work and the cluster

At 948968b8:

- **One of 80,000 fresh seeds fails:** 179943680863773, by `P2 ignored reset`. [The checker was wrong](bugs/reset-behind-old-noise.md). [Another cause](bugs/reset-behind-a-long-read.md) of that rule's failure had been fixed.
- Of the 22 planted bugs that patch the streams or had been refreshed, 18 were run, with 5,000 seeds each in place of the default 20,000. Sixteen were caught. **Two were not:**
  envelopes that keep their room in the outbox, and a small connection window that is all kept back.
- With its defaults `planted/run.sh` stops before it plants anything, since room 1978 fails without a plant, as it did in 0.1.0.
