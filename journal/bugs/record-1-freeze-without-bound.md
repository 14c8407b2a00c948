# record-1: a take-over's freeze lasts seconds beside a busy process

**Found by** a model that checked a record of clients' requests against the promises.

**How it showed.** With one busy loop on each of its cores, a nearly idle gateway stopped all ticks for 0.5 to 2.5 s in 11 of 112
take-overs, although a freeze is to be abandoned after 400 ms.

**Cause.** The thread that [faults huge pages in](../the-tail.md#faulting-ahead) ran at `SCHED_IDLE`, and `MADV_POPULATE_WRITE` holds the
address space's lock. Preempted there, it did not run again for seconds. The freeze started a thread, whose stack needs that lock.
Any `mmap` on a worker could wait in the same way. We had taken "lowest priority" to mean "can harm nobody".

| option | verdict |
|---|---|
| No thread | p99.9 was 21 ms against 8 without it. |
| Nice 19 | The same inversion, five times shorter. |
| **The priority of every other thread** | Chosen. |

**Test.** `only_the_next_page_is_faulted_in_once_half_of_this_one_is_used_and_at_the_usual_priority` in `moorline-heap`, which failed with
policy 5 against 0. It pins the cause. The stall itself needs real clocks and luck.

**Cost.** Clearing a page can now take a worker's core for a time slice, where no core is idle. Not measured alone.
