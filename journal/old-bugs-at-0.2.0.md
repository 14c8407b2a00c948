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
| `pause-taken-for-round-trip` | Open: it survives 50,000 seeds. Two scripted tests of `faults` fail with it. |
| `last-ids-spent-blindly` | Open: it survives 50,000 seeds and all of `faults`. Whether the patch is stale or the checker has a hole is not known. |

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

[The failures](open-bugs.md#seeds-that-are-not-traced) are not traced. Of the four seeds from the sweep before, one was
[the transport's bug](bugs/narrow-path-that-only-acks-cross.md) and one [the checker's](bugs/drain-timed-by-two-clocks.md).

The other two, 179944740413682 and 179944740429684, pass, in 156 and 81 s. They probe a silent peer through an idle timeout of a day, as they should.
Taking the walk out of `P5 waste`'s account did not make them faster: half or more of their time is still in a `BTreeMap::retain` or `extract_if`, whose caller was not found.
