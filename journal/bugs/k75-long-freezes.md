# K75, K76 and K37: a take-over on a busy host delays and refuses (open)

**Found.** They were known from [the runs at 50,000 phones](../take-over.md#results), and on hosts that were short of CPU.

**Cause.** The freeze is as long as the changed connections take to copy, and may last 400 ms. What then queues can look like overload.

**Repeated**, by a model, on a host that other work kept at a load average of 45 to 130 on 20 CPUs. No byte was wrong in any run.

| Run | Lost connections | Worst delay | Refused |
|---|---|---|---|
| `deploy`, 50,000 phones | Not counted | 1,393, 49 and 206 ms | 2,085 |
| 5,000 phones, all on 2 CPUs with 8 busy loops | 0 | 401 ms | 0 |
| 8,000 phones there with 40 loops. Four freezes were abandoned, and three take-overs took 27 to 41 s. | 0, and 3 room members reset | 62 s, while the phones lagged by 6 | 10 |
| 3,000 phones, and only the gateway on one CPU with 10 loops | 0 | 1.2 s | 451 |
| The fleet lab's eight take-overs, 8,000 phones | 0 | 379 ms | Not counted |
| The same with 16,000 phones, all on 3 shared CPUs | **6 timeouts**, and 3,931 stalls | 37 s | 344 |
| That without any take-over | 0, and 49 stalls | 17 s, and 47 streams never moved again | Not counted |

**The lost connections** were phones that timed out while their gateways saw no connection end. Each phone of that workload changes address every 10 s, and the
phones' own process lagged by 5 s. Since streams stuck in the same way without a take-over, it is not the cause, though it takes CPU.
A script of one phone that runs only every few seconds and keeps moving got stuck or ended in 3 of 1,200 runs. Two had run out of connection IDs. The third
kept sending from an address that it had left, as a client with no ID does. [Such a client](../scarce-ids.md) may not reuse one (RFC 9000 9.5).
[Challenges had spent the IDs](K37-challenges-spend-the-ids.md), which is fixed.

**The 150 ms cannot be kept on a starved host.** Once the old process has committed, only the successor may send, or packet numbers would repeat. If the
system then withholds the CPU for 200 ms, everybody waits. The test pauses it there too. Before the commit the freeze could be abandoned sooner, but everybody has
then waited as long, and does again at the next attempt.

**Refusals** in these runs are taken to be those of an overloaded worker, which P5 allows. Suspending them for a take-over would take time from established streams.

**Rejected.** Abandoning every freeze at 100 ms was tried when it was built: a machine that needs 110 then never deploys.

**Test.** `a_take_over_that_succeeds_keeps_no_phone_waiting_for_150_ms` is expected to fail.
