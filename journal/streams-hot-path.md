# What a message costs in the streams

## The problem

Of an echo's 14,700 instructions, some 3,000 were in `connection/streams/`, and half of those only recomputed totals and sets that had not changed.
An ACK moved the rest of a cold buffer, any message over 256 bytes went to the allocator, and a phone with over six streams in use searched an index outside its connection.

Instructions are Callgrind's, for the gateway's side of `benches/packets.rs`. Times and profiles are of one worker on loopback sockets, in the `quick` profile,
two builds side by side on a busy machine. The referee called nearly all of those runs invalid, so their delays mean little.

## Each change alone

Instructions for a message:

| | echo | ticks | uplink | rooms | requests | large |
|---|---|---|---|---|---|---|
| Before | 14,737 | 9,587 | 7,989 | 10,262 | 31,365 | 59,220 |
| Inline keys, summaries, no filing of plain halves, and only the message's ceiling | 13,442 | 8,574 | 7,727 | 9,282 | 29,222 | 57,851 |
| A plain half's totals stated outright, and credit looked at only near its limit | 13,041 | 8,338 | 7,571 | 9,047 | 28,877 | 57,324 |
| Rings from a stock | 13,054 | 8,286 | 7,541 | 9,025 | 28,720 | 55,208 |

All three together, one pair of runs each:

| | user µs a message | bytes a phone |
|---|---|---|
| `harbor` | 5.76 to 5.08 | 5,048 to 4,833 |
| `mix-requests` | 11.39 to 10.01 | 5,262 to 4,718 |
| `mix-streams` | 7.26 to 6.76 | 9,999 to 9,963 |
| `mix-large` | 20.91 to 19.98 | 7,376 to 6,817 |

On a quiet machine, in release builds with AF_XDP, `harbor.toml` at 20,000 phones went from 10.33, 10.03 and 10.14 µs a message on 0.1.0 to 10.13, 9.54 and 9.60, and user time from 5.75 to 5.38. That build also had 0.2.0's features.

Compiling the receipt of in-order bytes once more for that case later took 90 instructions from an echo. Three other changes are below what a pair of runs can show, and each removes an item of 0.1 to 1% from a profile of user time:
a stream that is not the last one used has its lines loaded together, a turn loads only sending halves, and an overloaded worker reads no stream to find that there are no rivals.

## Plain halves

Rule 2 stands: every change goes through `update`, which files the stream from its state. But a half that is open and waits for nothing gives its stream no interest.
If a change finds it so and leaves it so, there is nothing to file. Debug builds, and so the simulator, assert that after each change.

*Wrong guess:* that the compiler would reduce the general totals by itself, inside a branch that had tested all their conditions. It loaded the stream again through the
table, forgot what it knew, and kept 55 instructions. So the plain totals are written out. The same trick did work for the ceiling, which went from 180 instructions to under 30 with no rule written twice.

The [shorter design for turns](prototypes.md) was not taken. A message that meets no contention never reaches that code, so it would gain nothing here, and it has regressions of its own.

## Finding a stream

| Option | Verdict |
|---|---|
| The low byte of each ID in the connection, eight compared at once | Chosen. Forty fit where six entries of the index did. Further streams are in a sorted index, as before. |
| A slot for each index, modulo the table's size | Lasting streams collide with each new request in turn, and each collision reads a cold stream. Not built. |
| Also load a room member's stream ahead of its turn | Built ("Load a room member's stream ahead of its turn") and dropped. On `mix-streams` the search fell from 3.5% of user time to 2.8, and the prefetch took 0.5. |

**Compaction stays.** One layout for all streams would have to take 64 bytes to keep an idle phone as small. With 64-bit offsets, a buffer and two boxes, the least that we could lay out was 96.
Compaction costs a stream in use nothing, and bringing streams back is 0.6% of user time on `mix-streams`, and less elsewhere. A stream in use now takes 152 bytes for 160.

## Where sent bytes live

| Option | Verdict |
|---|---|
| A ring for each stream that holds bytes, from its thread's stock | Chosen. An ACK moves an index, and an idle stream has no buffer. A ring is an ordinary box, so moves and records need nothing. |
| One ring for each partition, as in the prototype | Not built. Filling, growing, prefetching and stocking our rings is about 2.3% of user time on `harbor.toml`, and that is all that it could save. It needs a list of pieces for each stream, and a copy out for each move and each vanished phone, which are a tenth of all. |
| A shared chunk for each of a room's messages | Kept from 2 KiB up. Below that, a 40-byte record and two atomic operations for each member would replace a copy of some 100 bytes. |

To check that bound, a throw-away build stored no bytes at all, and filled each frame with a constant. A tick took 6,042 instructions for 6,164. With 16,000 phones in memory, a packet out took 952, 935 and 852 ns
for 1,030, 756 and 963, and in rooms 580, 847 and 696 for 819, 850 and 864. So even a free store would save some 0.1 µs of a message's 8.5.

Two tests failed on the first rings ("Keep a stream's newest bytes in a ring from its thread's stock"), and both were right. A growing backlog left 32 KB of outgrown rings in the stock, outside the budget.
And rounding up to a power of two took a sender in an outage just past the 16 KiB that is never evicted. So a backlog, and whatever a stream holds once it has had a loss, is kept tightly, as before.
The stock itself is outside the budget, and is at most 1.75 MiB for each thread.

`tests/streams/allocations.rs` counts: of 400 echoes or requests of 60 to 5,000 bytes, only those that meet housekeeping use the allocator. It first failed on two other causes, the timer wheel's buckets and
the record of a packet with two frames. A message that its reader leaves unread until the rest comes still takes a buffer from the allocator, and so does a shared chunk's record. Each is about 1% of user time on `mix-large`.

## The ACK of an answer

A request took 2.17 packets from the phone, since each FIN asked for an immediate ACK. With `confirm_answers_lazily`, a worker that is over 65% busy does not ask while the peer has over half of its streams left.
It is the application's choice, because only that knows whether it waits for the outcome. The gateway first turned it on. It is now a flag that is off by default, since delay under loss must not grow, and no quiet run has shown that it does not.

| `mix-requests`, pairs of runs, without and with | packets in | µs a request | p99.9, ms |
|---|---|---|---|
| 14,000 phones | 2.17, 1.88; 2.16, 1.49; 1.98, 1.56 | 13.2, 12.1; 15.6, 13.7; 17.2, 15.3 | 10, 96; 229, 27; 3,318, 1,045 |
| 10,000, busy only in spells | 2.17, 2.10; 2.17, 2.00; 2.17, 2.06 | 13.5, 13.5; 15.2, 14.0; 14.4, 13.4 | 28, 28; 46, 21; 32, 29 |
| 10,000 with 1% loss | 2.18, 2.13; 2.19, 2.15 | 15.2, 14.9; 14.9, 14.3 | 170, 194; 189, 208 |
| 14,000 with 1% loss | 2.06, 1.96; 2.14, 1.97; 2.03, 2.10 | 16.9, 16.9; 16.8, 15.9; 16.5, 16.3 | 981, 1,007; 927, 371; 1,617, 475 |

The second build also had 9% fewer instructions from other changes, so only the packets are this one's alone.
Its price is the one that other messages already pay on a busy worker: if a path's first loss is an answer, the repair can take 500 ms.

## What is left

Streams, with their copies and prefetches, are still about an eighth of user time on `harbor.toml`, which is twice the roofline's figure for all of the protocol. No item but the copy into the ring has 1%.
An echo's instructions here are about 360 to receive, 430 to accept, 250 to write and 230 for the ACK. On `mix-streams` the first look at a stream that was not used last has 3%, and the gateway's own list of roles 3% more.
Only a loop that opens a whole batch before it acts could load those in time.

## The cycle of imports

`streams/` named `Connection` only in the trait by which a blocked stream called its group back. It now keeps that value without knowing its type, and the host calls the group.
Of the connection's other parts it imports only `recovery`.
