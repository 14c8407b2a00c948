# Elections that end, and leaders that make way

## The problem

With one slow disk of three, a leader's death left no leader at all ([rollouts-6](bugs/rollouts-6-one-slow-disk.md)). A candidate kept quiet for four times its own sync, and our table had only equal disks.
And a leader whose heartbeats passed kept the lead although it could do nothing ([trails-2](bugs/trails-2-narrow-leader.md), [votes-1](bugs/votes-1-address-changes.md)).

## Pacing

| option | outcome |
|---|---|
| Scale by the candidate's own sync | What we had. The fast voter never waits. |
| Wait for votes in flight | Not built. The dead leader's takes 4 s to time out. |
| Back off until a leader has lasted | Not built. Leaders that are killed a second apart would be replaced ever later, against the promised second. |
| **Back off until a term commits an entry** | Built: 0.3 s after the second fruitless term, doubling to 6 s, with jitter. |
| **A voter refuses pre-votes while it writes, and for four times as long afterwards** | Built. The voter that an election needs sets its pace, from the first round. |

The quiet follows every Raft write, and not only votes, since a slow append also costs a leader its lease.

Times are from the kill to the plan that shows it, on virtual time, in single runs.

| writes take | before | now |
|---|---|---|
| 0 and 350 ms | Not in 200 s, on real processes | 2.5 s |
| 0 and 600 ms | | 5.2 s |
| 0 and 1,200 ms | | 9.9 s |
| 0 and 800 ms, 23 ms each way | Not in 20 s | 9.6 s |
| 100, 400, 800 and 0 ms, 29 ms each way | 5.7 s | 3.3 s |
| 400, 400, 0 and 100 ms, 8 ms each way | 14.4 s | 2.8 s |

57 further seeds of mixed disks passed.

**Wrong guesses.** We expected long round trips to need the back-off. With 170 and 300 ms each way, elections ended without it, since openraft counts a late pre-vote. No whole cluster has been seen to need it. It stays for starved voters and for those of 0.3.0, which grant every pre-vote.
We also expected the refusal to cover a leader that passes the lead on. But a third voter that had not yet written granted it the lead back, so it now stays out for 3 s.

## Standing down

openraft's transfer is ignored by a voter that lacks the last entry, which is the very case. So a leader stands down by sending no appends for 3 s, and the others elect as after a death. If they cannot, it leads on.
It does so after a second in which it is followed, and either commits nothing or hears no beats from most voters. The death of another gateway is then recorded after 1.9 and 1.7 s.
The second doubles with each stand-down, or a path that is slow for all would never commit a long entry.

## Left open

The lease is still 300 ms, so a starved leader is replaced although its beats show that it lives. A follower could wait longer while those come, at no cost after a death.
