# Handshakes on a full uplink

## The problem

Each handshake has a congestion window of its own, so a flood of them never slows down. It [took the uplink](bugs/ledgers-3-answers-fill-the-uplink.md) from the connections that do.

## The options

| Option | Verdict |
|---|---|
| A small buffer on the handshake socket, and refusals while it is blocked | Not built. It sees only a queue in the gateway's own machine. Dead neighbours block that socket too, and must keep nobody out. Portable and supplied sockets have no second socket. |
| A setting for the uplink's rate | Not built. No default is right. |
| A fixed ration for handshakes | Not built. A small flood would keep newcomers out of a gateway with bandwidth to spare, against P4. |
| **A ration that begins only on evidence** | Kept. It is in the core, so the simulator plays it on every datapath's behalf. |

The evidence has two parts. Established connections, on all workers together, have had a loss or a probe timeout for every eight acknowledged packets, in some quarter of the last second.
And over 16 of this worker's handshakes have stayed unfinished for a second, and [waste more than its part of 4 Mbit/s](bugs/budgets-2-idle-gateway-refused-dials.md). The ration is then what the handshakes that finished have used, and 4 Mbit/s more for the endpoint. Without evidence it grows by an eighth in each 250 ms, or doubles if most handshakes finish.
As it runs low, newcomers get a Retry and then a refusal, which is put off while the harm is fresh. Last, the repeats of handshakes that have begun are dropped.

## Figures

3,000 abandoned handshakes a second that answer Retry, for 30 s, over a veth pair with a queue of 1,000 packets. One run each, on a busy machine.

| Uplink | Its queue | Echoes' longest wait, s | Downloads' | The gateway sent, Mbit/s |
|---|---|---|---|---|
| 100 Mbit/s, before | 0.12 s | 26.5 | 17.7 | 216 |
| 100 | 0.12 s | 0.5 | 0.4 | 113 |
| 20, with 1 and 4 workers | 0.6 s | 1.6, 1.4 | 2.7, 2.4 | 23, 24 |
| 10 | 1.2 s | 2.5 | **3.4** | 13 |
| 20, and the flood also overfills a downlink of 20 (four runs) | 0.6 s each way | **3.5 to 3.8** | 2.6 to 3.3 | 17 to 19 |
| The same with junk, which draws no answers | | 2.5 | 2.6 | 12 |

We take the misses for the flood's first second, a probe interval of 1.5 s and the queue. That was not traced. `nor_do_they_behind_a_deep_queue` is expected to fail: with a queue of 2 s a stream waits 4.1 s, and with 1.2 s it waited 2.8.

## Wrong guesses

- **Half a second is enough for a handshake.** A 3 KB chain takes two round trips. At 300 ms each, beside phones that had vanished, 707 of 2,000 honest dials were refused.
- **Forgotten harm caused the 3.9 s with both directions narrow.** Harm is now remembered for a second, since probes become rare, but that run did not improve. Its downlink was full.
