# Model checking and fuzzing

The simulator runs one thread at a time against honest peers. Two kinds of fault escape it: a race inside
one step, and a peer that breaks the rules. loom covers the first, and fuzzing the second.

## loom runs real partitions

The usual way is to model the directory alone, with a toy owner around it. But the order of the owner's own
steps is half of the protocol: it collects mail before it sleeps, and tells writers before it closes the
queue. A toy would only check a copy of that. So each execution makes two endpoints, does a real TLS
handshake, and races threads through the public API. That costs about 1 ms an execution. The clock stands
still, so no timer hides a lost wake-up, and loom reports it as a deadlock.

The ten models take 22,000 executions and 15 s, with 2 to 4 preemptions each. With 3 for all they take
105,000 and 69 s. They found no fault. Twelve planted ones, one at a time, were all caught, and every model
caught at least one:

| Planted fault | Models that failed |
|---|---|
| Sleep without looking at the inbox | Two callers, move, both stuck writers |
| Clear "scheduled" after emptying the queue, under a second lock | Two callers, move, close |
| Unlock the slot before telling the inbox | Auditor, two writers |
| Read the state word before taking the lock | Two callers, move, racing the end, close |
| A move forgets "scheduled" | Move |
| A dropped partition collects its mail before it shuts its inbox | Dropped partition |
| A closed queue takes operations | Racing the end |
| A writer stores its waker after asking for room | Both stuck writers, writer's error |
| Close the queue before telling the writers | Writer's error |
| A writer takes allowance by a load and a store | Two writers, close |
| The owner reclaims it by a load and a store | Two writers, close |
| A close ignores reservations | Close |

loom sees only the locks and atomics of `sync.rs`. The endpoint's settings, the table of reset tokens and the
async handles are outside it.

## Fuzzing sequences

Random bytes in a packet nearly always end the connection at the first frame. So the input is read as a
script, and the peer remembers enough to stay mostly legal. The targets reuse the fault tests' link and raw
peer. Each run includes a handshake, so they make only 100 to 400 runs a second.

Neither fault below is a panic. Each script ends by healing the network and
demanding that all accepted bytes leave, and then by falling silent and demanding that nothing is left.

- A peer that offered a 1 ms idle timeout and a 16 s ACK delay drew 47,000 keep-alives.
- The first bound on unanswered probes (28dcd20) gave up the oldest packets. When the round trip jumped far
  above the probe timeout, each packet was given up before its ACK came, so no RTT sample ever corrected the
  timeout, and probes went on for ever. The fuzzer ran out of memory recording them. Now the newest go.

One failure was the target's own: `newcomers` began its last checks with newcomers still queued. It now waits
out the slowest ration, and asserts that the queue is empty (5e48d52).

## Reading found more than fuzzing

These came from listing what a peer controls, and from going through the RFCs' MUSTs. Each but the last has
a test in `tests/conformance/`.

| Fault | Size |
|---|---|
| A waiting datagram that a narrower path no longer fitted left its packet empty | A panic |
| A peer that talked and never acknowledged piled up probes | 1.2 MB in flight, in a window of 12 KB |
| Any datagram with a waiting newcomer's ID skipped admission | From any address, until the queue was full |
| A reused ID inherited an old handshake's age | Young handshakes timed out |
| The record of a stream's gaps was not in the budget | 8 times the bytes counted |
| `disable_active_migration` was ignored, a Retry's ID was not routable, a second challenge got no answer, packets behind a discarded Initial were dropped, TLS data past a level's end was kept, and three error codes were wrong | |
| ACKs of every other packet cost time quadratic in the window | 435 ms for 32 MiB, now 20 ms |

The first shows the fuzzer's reach. With its fix taken out, a 39-byte script written by hand panics at once,
but three runs of 150 s did not find one. It needs a raised MTU, a full-size datagram and a migration in one
turn. Starting some scripts after a transfer, and making several calls in a turn, did not close the gap.

## Made-up envelopes go to a stranger

The `envelopes` target asserts that made-up input never opens. With the gateway that also seals envelopes as
the judge, it fails within a second: libFuzzer watches comparisons, and offers a genuine envelope back. So
the judge is a gateway with another secret, which never seals. That is no weaker. It runs the same code with
the same config ID and number. That assertion alone catches a check of only one byte of the MAC in under a
second, and a MAC compared with `==` in 26 s.

## Records and frames

At 5e793a3, `snapshots` ran 24.6 million inputs in ten minutes, from twelve real records, and `frames` 20.4 million, both with debug
assertions and overflow checks. Neither found anything. A damaged record is only loaded and saved: no connection is then run from it.
