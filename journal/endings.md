# Drains, timeouts and pauses

The first three faults are from [the audit](audit.md) on separate machines, and the last is from the fleet lab.

## A drain in mid-handshake

A client is established one trip before its server, and a close at the handshake's levels hides the application's code.

| Option | Outcome |
|---|---|
| Let the handshake finish | Kept. The service accepts it like any other, so it reads what is acknowledged. It does not cover the deadline. |
| Add a 1-RTT close to the same datagram | Not built. A short header comes last, and the client heeds the first close. |
| Send a 1-RTT close in a datagram of its own first | Kept for the deadline. It acknowledges nothing. If that datagram is lost or overtaken, the client still gets APPLICATION_ERROR. |

An abandoned handshake can now hold a drain for its 10 s, as a vanished phone already could.

## A lost phone that took 18 s

The first send after a receipt restarts the idle timer (RFC 9000 10.1). A server's keep-alive comes at half the timeout, and a
tick can come later still.

| Option | Outcome |
|---|---|
| Send the server's keep-alive sooner | Not built. It would race the client's and add packets to every quiet connection, and does nothing where keep-alives are off. |
| Count from the last receipt alone | Not built. A quiet phone would survive outages of only 20 s, where its own timer allows 30. |
| Count a late send as if it had come with a client's keep-alive | Kept. The RFC allows giving up early with a close, so one is sent. 12 s becomes at most 16.05 s, and 30 s becomes 40.05. |

The server goes by its own `keep_alive`. It cannot know a phone's, so one that pings far more often gives up first.

## Timeouts after a pause and a cut

The phones' round trip had been stretched to 0.9 s, and their probes then came seconds apart. A server cannot wake a quinn
phone whose window is full: it sends no ACK while it has data waiting. But the server had caused the stretch. It worked through
its socket 64 datagrams at a time, and each ACK of a packet from before the pause was another sample of up to 2 s.

400 quinn phones sent ten messages a second on loopback, and the gateway was stopped for 2 s. Three runs each, alternately:

| The worker | Median of the phones' highest smoothed round trip | Highest of all |
|---|---|---|
| Answers each batch | 1,127, 1,123 and 1,136 ms | 1,258 ms |
| Reads the whole socket first, if it has not read for 250 ms (`a2bfb0d`) | 4, 4 and 4 ms | 14 ms |

The next audit found a second cause: an ACK was written only once. A phone with a full window whose ACK was lost waited out
its own backoff, although challenges and probes reached it. Those now repeat the ACK (`99aa7f3`), but only for a second. A later
one would be a long sample again ([except straight after a handshake](audit.md#a-phone-that-stayed-silent-after-a-short-cut)). The same phone had been given new IDs while it could return none, and outran the server's
three. Holding a fourth would cost every phone 48 bytes and buy one move, so the server waits for the path's answer instead.

A phone whose newest packet was dropped at a full socket, or whose window was full, still takes one long sample. The three
timeouts themselves were never reproduced.

Our own estimate had the same fault. A pause fell just before a phone's Finished, so the server's first sample was 2 s and its
probe timeout 7 s. Its answer was lost, and the phone timed out. A partition that comes 250 ms after its deadline now takes no sample
from what was in flight. The time since the last read would not do, since an idle worker sleeps through a long path's whole round trip. A
Finished that the network itself delays by 2 s still counts, as RFC 9002 requires.

## Drains of 3 s

Every close had left within 0.8 s. The rest was the closing period, three probe timeouts, which lasted up to 2 s on loopback.

- **Wrong guess:** the first sample of a new path, which ignores the ACK delay. A test for that passed.
- **The cause:** RFC 9002's pseudocode subtracts no ACK delay if that would go below the minimum. With ACKs held for 250 ms, few
  samples can lower the minimum, and a trip that beat it by microseconds counted as 250 ms. Up to 7% of a gateway's connections
  had probe timeouts over 0.4 s, which also delayed their recovery from loss.

The delay was first subtracted down to the minimum (`3479e27`). With 6,000 phones on 6 cores, `deploy`'s four drains went from
2.3 to 2.9 s to 1.2 to 1.6 s. The rest is the held ACKs' share of the probe timeout, which the RFC requires.

The RFC's prose forbids that subtraction too. Such a sample is now left as it is, and skipped if it would raise the estimate
(`6efd754`). One run of `deploy` then gave 1.4 to 1.7 s.
