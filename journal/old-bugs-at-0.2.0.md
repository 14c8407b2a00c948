# Whether the old bugs stay fixed

All of it ran on a busy machine. The scripts and planted bugs ran at 5215e6f2, and not again on the final code.

## The first testers' scripts

142 of 143 pass. K43 fails, and is a known issue: under 30% loss, 1 of 150 quinn phones timed out. sources-10 outlasts its time limit, and was not run.

| Adapted | Why |
|---|---|
| The programs of leads-10 and 11, and of takeover-1, 2, 3, 7, 9 and 14 | Ported from `pausable` to parked streams. In takeover-3 the old process now reads the ended connection. takeover-14 must accept before it is taken over. |
| clients-1, 6 and 18 | They meet new C events. |
| leads-3 and clients-1 | **Both failed at first, where 0.1.0 passed.** They expect a drain to cut an open stream at once, and it is now served until the deadline, as the changelog says. leads-3 now calls `set_lasting`, and clients-1 gives a drain 1 s. |

## The cases

| Case | Outcome |
|---|---|
| acks-never-stop, close-beside-quinn-upload, connect-tries-one-address, drained-unit-comes-back, zero-limit-loses-data | Pass, unchanged |
| early-answers-slow-quinn | **Fails**, in four runs of four. quinn keeps 61 to 69% of its rate, and the case asks for 85%. [The cause](bugs/acks-2-early-answers-slow-quinn.md) is known. |

## Planted bugs

The simulator caught 131 of 134. The script's first pass, with nothing planted, was left out, so a seed that fails anyway could have been taken for a catch.

| Not caught | Since |
|---|---|
| `new-tunnel-untold` | The 717th seed catches it, so ferries now get 2,000 in place of 200. |
| `pause-taken-for-round-trip` | The 949th seed catches it, by the new rule `P5 round trip`. |
| `last-ids-spent-blindly` | The 106th seed catches it, now that `P5 stranded` judges when the last ID is spent. |

## Fresh seeds

From 8100000000, at 1a31b74f with the two commits that end in "Give up a narrow path that only ACKs cross". Later changes were not swept here.

| Mode | Passed | Failed |
|---|---|---|
| Plain | 249,995 | 3, and 2 more were stopped after 60 s |
| `--groups` | The sweep did not finish | |
| `--moves` | 2,000 | 0 |
| `--room` | 1,999 | 1 |
| `--cluster` | 2,000 | 0 |
| `--ferry` | 1,000 | 0 |
| `--crowd` | 120 | 0 |

On slightly earlier code, from 7100000000: 2,000 rooms, 2,000 clusters, 1,000 seeds of moves, 300 of ferries and 24 crowds passed. One of 1,000 seeds of groups failed.

Three of these were the transport's: [a drop that spun](bugs/partition-dropped-under-pressure.md), [a line that forgot its order](bugs/line-forgets-its-order.md) and [a day of dialling](bugs/a-day-of-dialling.md).
The other plain seeds and the room were [the checker's](bugs/checker-after-250000-seeds.md). Of the four seeds from the sweep before, one was
[the transport's bug](bugs/narrow-path-that-only-acks-cross.md) and one [the checker's](bugs/drain-timed-by-two-clocks.md).

The other two, 179944740413682 and 179944740429684, pass, in 156 and 81 s. They probe a silent peer through an idle timeout of a day, as they should.
The time was [the checker's](bugs/checker-after-250000-seeds.md), and the first now takes 7 s.

## The last sweep

From 9200000000, at ae0e9433, in the quick profile on 12 threads. Every seed gave a verdict. A later change to a cluster's groups was not swept.

| Mode | Passed | Failed |
|---|---|---|
| Plain | 249,996 | 4 |
| `--room` | 1,000 | 0 |
| `--groups`, `--moves`, `--cluster` | 500 each | 0 |
| `--ferry` | 499 | 1 |
| `--crowd` | 200 | 0 |

These are open. None has a test, since the code was frozen.

| Seed | What was seen | At 249119ec |
|---|---|---|
| 9200036873 | `P1 hang`. The path has narrowed below 1,200 bytes while a client has many stops unacknowledged. It goes on sending full packets for minutes, and never ends with NO_VIABLE_PATH. Why not is untraced. | Fails |
| 9200083055, 9200226440 | `P5 round trip`: a gateway took its own pause for a round trip. [One way to that](bugs/pause-unknown-to-a-sleeping-worker.md) is mended, and these are untraced. | The rule is new |
| 9200122096 | `P5 turn`: a server sent 52,393 bytes of one stream, and none of a sibling. Untraced. | Fails |
| 9200000081, with `--ferry` | `P2 reset`: a phone on a tunnel had part of its bytes, and no end. Untraced. | Fails |

The same sweep was begun at ec5fdf64, and stopped halfway for the last changes. There 4 of the 200 crowds broke `P5 quiet delay`. They pass since the revert of "Open ordinary flows' datagrams at once through a short backlog".

Seed 179947897700437, from a smaller sweep, breaks `P5 waste`, at 249119ec too. A loss cuts the window from 482 to 337 KB while the flight waits in a paused gateway's socket. By our reading of the trace, a probe
then gives up all that is beyond the window to make room for itself. `a_probe_does_not_have_a_quarter_of_a_late_flight_sent_again` is expected to fail.
