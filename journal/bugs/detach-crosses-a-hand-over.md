# A replica took itself for attached, and its home had no place for it

One of 1,240 fresh `--groups` seeds left a replica behind. Its members had heard nothing since a hand-over, with no error, and its messages never arrived.

It had once asked the later home, and given up. That `Attach` and `Detach` were still on a slow link when the log got there. The home sent `Rehomed`, and then read the old `Detach`.
The replica took the `Rehomed`, and since a home ignores what strangers publish, nothing ever told it.

| option | why not |
|---|---|
| Number each `Detach` | The old `Attach` replaces the place too, and an attach's number says nothing across processes. |
| Attach again, and publish without waiting | If that attach is put off, the home drops one message and may take the next. |
| Attach again, and wait | That is the round trip that `Rehomed` saves. |
| **Say `GoneOver` first** | Built. It follows all older frames on that way, and a home that has lost the place sends the replica to attach. |

Test: `a_replica_is_heard_although_its_old_detach_has_crossed_a_hand_over`. It replays the seed, so a change of timing can take it off this path.
