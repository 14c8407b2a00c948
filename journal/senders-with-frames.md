# A sender that runs once a frame

**The problem.** A game that steps its client 20 or 30 times a second [got half of the path](bugs/clients-13-host-thread-pacer.md). A wider grid showed two worse faults.

- At 20 frames a second on a buffer of 20 or 50 ms it lost up to 76% of its packets, and never cut its window. A burst loses its whole tail in one run, and Keel counts runs.
  The queue was gone, or taken for our own backlog, when the ACK was read, so those few losses passed for the radio's.
- With 2% of real radio loss it got as little as 2% of the path. Its samples step by a frame, so the path never looked calm.

**The design** is [the fifth shared rule](../crates/moorline-core/src/connection/recovery/congestion/README.md). The figures are from the scripted upload of `tests/streams/frames_apart.rs`, over 13 s with slow start.
Each is the mean of eight paths, from 2 to 50 Mbit/s and 10 to 300 ms. A punctual sender gets 79 to 96% of such links.

| Use of the link, before and after | 60 frames a second | 30 | 20 | Worst loss |
|---|---|---|---|---|
| 300 ms of buffer | 84, 90% | 75, 89% | 58, 87% | 0.1, 0.5% |
| 50 ms | 87, 90% | 73, 89% | 63, 75% | 76, 0.6% |
| 20 ms | 72, 79% | 45, 46% | 30, 32% | 62, 2.7% |
| 300 ms, frames uneven by a quarter | 82, 89% | 72, 87% | 63, 83% | 0, 0.4% |
| 300 ms, 2% loss | 37, 79% | 23, 82% | 23, 74% | 3.0, 3.1% |
| 20 ms, 2% loss | 29, 38% | 12, 24% | 13, 20% | 95, 12% |

On the deep buffer a frame's first packet waits 29, 33 and 43 ms at p90, where it waited 41, 55 and 52.

**Each step**, in the order tried, at 30 and 20 frames a second.

| Change | Effect |
|---|---|
| Only raise the catch-up from 15 to 60 ms | Dropped. Shallow buffers lost up to 86%. |
| A frame's credit, held or not, and each lost packet counts | Deep: 79 and 69%. The worst loss is 4%. |
| That credit without the pace's gain, and less a burst | 20 ms of buffer: from 40 and 28% to 46 and 30%. |
| Keel's base includes a frame | Deep: 90 and 89%. Half a frame gave 84 and 79%, and a frame as the least jitter 84 and 82%. |
| Jitter counts only beyond a frame | It costs 2 points, and takes the queue from 46 and 51 ms to 33 and 44. |
| A frame of delay leaves the path calm | Deep, 2% loss: from 32 and 42% to 88 and 85%. The worst loss on a clean shallow path rises from 2.5 to 6.5%. |
| The end of a burst is not the radio's | That is 2.5% again. Deep, 2% loss: 86 and 74%. |
| Samples keep their wait in the socket | The worst loss on a deep buffer falls from 1.4 to 0.5%, and the shallow test's from 0.8 to 0.5%. |

**A wrong guess.** I took any worker that is late twice in a row for one with frames. A slowed gateway then held more, and a test of groups' memory failed. A quiet gateway under a CPU quota would have been taken for one too. So only a worker that its application steps has frames, and only with time to spare.

**What is left.** One instant passes one buffer, so a buffer shorter than a frame bounds the rate: 68% of 5 Mbit/s at 20 and 33 ms. That path now gives 48%, where it gave 52.
Its two tests pass with almost nothing to spare. Radio loss on a shallow buffer still costs most of the rest. CUBIC shares the pacer's change, and was not measured.
