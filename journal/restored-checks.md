# Restoring the checks that 0.2.0 loosened

A model read the history from 20c7414 to eb4eec6e, and listed 35 places, W1 to W35, where a promise had become weaker, a checker had gained an excuse, or CI could refuse a good commit.
Another model, which had made none of those changes, did what follows.

## Whom a fault touched

The outside check excused by time alone: beside any kill, any connection could end. To excuse less, the judge must know where each phone was.

| Option | |
|---|---|
| Ask the gateways, by logs or counters | Not built. The product would write its own excuses. |
| Use the store's rows | Not built. Only the server on the handles has one, and it does not show who forwards. |
| Put a router of our own between TUN devices, as `testbed/known/cases/history` does | Not built. It would replace the kernel's ECMP, NAT and TCP. |
| **Read the balancer's packets** | Chosen. |

The low 11 bits of a phone's addresses are now its number. One that cannot choose its address, such as Chromium, dials an alias of the fleet's, from which the NAT takes those bits.
A gateway carried a phone if the phone's packets, or envelopes with them, crossed its link. A room's home follows from the ranking. Its second keeper is policy, so any second gateway in the fault counts.
In one run of `kills`, 73 of 363 connections counted as touched.

Three wrong guesses raised false alarms:

- Any UDP from a gateway was taken to show that it held the phone. But every gateway answers a route's probe.
- The phones dropped a stop that followed its stream's reset, so undelivered closes seemed to have no cause.
- A ferried envelope has IPv6's lengths, so the holder of a phone on TCP was not seen.

All 44 runs were played once with 163 to 185 phones, at loads of 20 to 50 on 32 cores, and 40 passed. Three failed by the second guess. One failed by the third, and by
[a real bug](bugs/checks-1-no-hello-by-a-new-tunnel.md). Of 25 later runs, one failed: the check's own server dropped a publisher's reader, and so stopped it with code 0 for 3.
The full crowd of `testbed/cluster/run` was not played.

**0.2.0 fails** `kills`, `long_pauses` and `one_partitioned`, each with 68 to 97 needless resets and stops, and 2 or 3 unheard closes.
There are now 36 planted lies, not 25. All are judged beside a lasting fault on a gateway that carries nobody. Before, they were judged with no fault at all, so they tested no excuse.

## The rows

| | What was loose | State |
|---|---|---|
| W1 | Unheard closes were only printed, and repeats dropped | **Restored.** "unheard close" fails on 0.2.0 and on a lie. It still allows the two known issues: a kill of the sender's gateway, and the loss of both keepers. "repeat" fails on two lies, and allows only a source that was told and whose target was killed. |
| W2 | Any wait near any fault | **Restored.** Only the time in which a fault touched the reader or the sender is taken off, and as much again for quinn. Three lies. Chromium's own 6 s need such a fault too. The old stall of 7 s did not show as a breach, and is not traced. |
| W3 | Any end after any kill | **Restored.** The dead gateway must have carried the phone, no other may have gone on answering, and the end must come in 40.5 s. Earlier waits count. An undelivered close needs a stop or a fault. One lie for each. |
| W4 | Five failing seeds | Fixed by others. |
| W5 | A test asserted two homes | Others [fixed that case](bugs/known-7-newcomers-found-a-second-cluster.md). Two more are expected failures. |
| W6 | The product's counter allowed resets | **Restored.** The outside check had lost that allowance already. `moorline fleet` now excuses only a phone whose packets went to the dead gateway, or whose own was leaving, and that heard nothing later. A unit test has a bystander. No real run was seen to fail. |
| W7 | The audit's two excuses | **Restored.** Three new doctored records are caught. In 81 take-overs no end was told twice. |
| W8 | Untraced failures of 0.2.0's check | **Open.** None came again in over 60 runs, and their records are gone. The undelivered close fits a stop that crossed it, which phones now note. |
| W9 to W12 | Memory and overload | Somebody else's. |
| W13 | No take-over in a cluster | **Open**, and a known issue. |
| W14 | Another stack is stopped at once, and a waiver was not disclosed | P1 now states the waiver. The stop is **open**, and a known issue. |
| W15 | Three issues vanished | The frozen disk and the changing port are listed again. Timeouts in a starved take-over are **open**: not tried. |
| W16 | Three deleted promises | Somebody else's. |
| W17 | A sender with frames | The ceiling is **physics**: a burst in each 33 ms can keep only 22.4 ms of buffer. Missing it is not. 90% of it is now an expected failure, at 2,443 of 3,223 kbit/s. **Open.** |
| W18 | `outruns_windows` | Somebody else's. |
| W19 | The workload changed after a miss | **Both figures are published**, and the manual names the shorter keep-alive. Not measured again. |
| W20 | `has_spent_its_ids` | **Deleted.** `loss`, for which it was made, passes. That IDs run out is **physics**: each new path needs one, and none comes in an outage. Their number is a choice, and a known issue. |
| W21 | Firefox drops a stream | Listed by others. |
| W22 | A retired secret | Somebody else's. |
| W23 | CI played two runs | **Restored.** It adds `one_partitioned` on the handles with a store of up to 40 ms each way, both runs with 0.2.0 if the checkout has the history, and Moorline phones in the audit. Each passed three times or more. `a_thread_that_posts_all_the_time_loses_no_message_and_keeps_their_order` already played the take-over. CI leaves out `partitions`, which can take both keepers. |
| W24 | What the judge left out | **In part.** It judges stops, code 3's cause and its 2 s, and failed dials, each with a lie. Phones on TCP, two networks or Chromium still get 7 s. **Open:** that a stop is owed. The deadline, overload and bad handshakes are left to the audit, and datagrams to the simulator. |
| W25 | Harsh seeds | Somebody else's. |
| W26 | Routes' gaps were only printed | **Restored.** The median may pass the manual's figure by two ticks and the harness's own lag. A watch of 400 ms fails, at 434 for 265. CI plays every scenario. `dead_way_up` [misses the manual's figure](bugs/checks-2-gap-with-a-dead-way-up.md), and is held to twice that. |
| W27 | Outages turned off "accepting stopped" | **Restored** in the lab, at 2 s. Dropping handshakes for 9 s fails it. Its exact count of ends already caught a lost room. `moorline phones --expect-outages` itself is as it was. |
| W28 | Planted bugs are only applied | **Open.** [Parts of them were run](checks-of-the-fourth-cures.md#other-checks). |
| W29 | Seeds from the clock | Others took them from the tree's hash. |
| W30 | A test that passes by its start time | Somebody else's. |
| W31 | Exact seeds expected to fail | `tests/seeds.rs` has none now. |
| W32 | No seed | **Restored:** it is printed, and `--seed` repeats the victims and pauses. A page that lags still fails a run. |
| W33 | `moorline demo`'s wider checker | **Open.** |
| W34 | Failing records were lost | **Restored** for the audit and the outside check. |
| W35 | Unpinned tools | **Open.** A pin of Rust was written and dropped: where no other toolchain can be fetched, it would refuse every commit. Chromium is Debian's. |
