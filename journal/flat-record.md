# The flat record

## The problem

Local changes had cut instructions by 40% and [user time by 20%](speed-of-0.2.0.md). The prototype (`67a860a7`, `journal/prototypes/speed/all.patch`) kept a steady connection in 9 adjacent cache lines,
and its transport took 0.86 µs a message against 2.16. Ours loaded some 45 lines through chains of pointers. So we set out to give the one path that layout.

We counted with callgrind on `benches/packets.rs`: *own* instructions are those outside the ciphers, *data lines* are misses of a 32 KB cache, and *code lines* are the 64-byte lines that a message runs through.

| a packet's lines, before | |
|---|---|
| `Connection` | 20 or 21 |
| A key schedule, or the raw keys' own block | 10, or 2 |
| The last two streams | 5 to 7 |
| Entry, timer and directory | 4 or 5 |
| The stream's ring | 3 |
| Packets in flight | 1 to 4 |
| The handler | 3 |

## What was built

A connection is one block of 1,792 bytes, where it and its keys took 1,664. Its **record** is about 17 lines of that, with the first two packets in flight. The raw keys lie beside it.

- **The cold part** has the handshake, the close, changes of path, the IDs and a move. Any mutable access raises one flag, by `DerefMut`, and the guard lowers it if nothing is pending. So no caller can
  forget it, and a needless access costs only time. The route and the IDs in use begin that part, inside the record, and so have one home.
- It is **not boxed**. A box takes 256 to 320 bytes more by the allocator's size classes, which is 7% of a phone.
- A tap and unreliable datagrams stay outside it. The simulator taps every connection, and would otherwise never play the usual code.
- Keys travel to their connection in a box, and are copied out of it. A plain move would leave secrets in freed memory.
- Streams, their rings, key schedules and longer flights **stay in blocks of their own**. The trials below say why.

## What each step gains

Own instructions, data lines and code lines for a message. Others' work landed between the rows. The data lines leave out what is prefetched and never read, which is where most of the saving is.

| after | echo | a request | a room's delivery |
|---|---|---|---|
| *Before* | 7,128; 88; 923 | 14,267; 175; 1,240 | 4,624; 60; 615 |
| The cold part, and the keys' history out of the record | 7,007; 81; 912 | 14,069; 165; 1,251 | 4,534; 57; 618 |
| Keys and two packets inline; rare work out of line | 6,436; 82; 820 | 12,818; 164; 1,174 | 4,259; 58; 549 |
| A request's stream ends with its ACK, and is filed less often | 6,423; 82; 818 | 11,776; 146; 1,132 | 4,302; 58; 552 |
| A reader's next bytes and an ACK's first range in line; every turn prefetched again | 6,368; 83; 799 | 11,669; 147; 1,121 | 4,265; 60; 553 |
| Hints wherever a packet jumped over unused code | 6,446; 83; 761 | 11,746; 146; 1,082 | 4,282; 59; 520 |

Release builds, one worker on the wire with `xdp-both`, runs of 8 s. The host was noisy, and the figures err by about 2%. These begin after the cold part.

| | `harbor.toml`, 20,000: µs a message | user µs | bytes a phone | `mix-requests`, 10,000 | user µs |
|---|---|---|---|---|---|
| Before the table's third row | 8.15, 7.90, 7.90, 7.70 | 4.44 | 4,355 | 16.15, 16.12 | 9.22 |
| After its fourth | 8.12, 7.85, 7.86, 8.07 | 4.31 | 4,410 | 15.60, 15.15 | 8.47 |
| That, with one log of sent bytes | 8.01, 7.90, 7.89, 7.68 | 4.27 | 4,512 | | |
| That, with one page for each connection too | 8.45, 8.07, 7.84, 7.98 | 4.61 | 6,240 | | |

**So requests gain 5% of all CPU, and `harbor.toml` nothing that these runs can show.** The aim of 15 lines a packet was missed.

## Two trials of the rest

Each is the cheapest code that has the layout, to learn what a sound version could gain at most. Both were reverted.

**"Try one log of sent bytes for each thread."** A stream keeps only the place of its newest piece, and pieces are chained backwards through 48 MB that are reused by age. A message allocates nothing, an ACK frees
nothing, and no ring is loaded. It gained 1% of user time, which is within the error. A sound log must also move old bytes out before it overwrites them, and at every move. To hold 1.5 s it needs about
770 bytes a phone, by arithmetic, where rings take about 250. The trial still wrote a room's message once for each member, to warm memory.

**"Try one page for each connection, with its key schedules, eight packets and four streams."** It was no faster, and took two fifths more memory. An eighth of the phones have most of the traffic, and all paid for their room.

Both had a p99 of 70 ms or more in three runs of four. We suspect page faults, and did not trace it. Such stalls cost time too, so a gain of a few percent could hide in either.

## Wrong guesses

**That lines are the cost.** Of 190 samples in the code that prefetched a connection's 21 lines, 132 lay behind the first instruction, and at most 3 behind the other twenty. That wait is, by our reading, the page's look-up, which a virtual
machine makes long. A loop in C, with 490 ns of other work between random places in 128 MB, agrees:

| pages × lines, prefetched together | 1 × 1 | 1 × 16 | 1 × 24 | 1 × 40 | 16 × 1 | 8 × 5 |
|---|---|---|---|---|---|---|
| ns added | 104 | 114 | 171 | 297 | 126 | 134 |

**That looking pages up early would then remove it.** A real gateway switched at random for each run of connections. These are ns for a turn, in four periods.

| | | | | |
|---|---|---|---|---|
| A lead of 4, 2 and 1 places | 1,626 | 1,612 | 1,516 | 1,697 |
| The records' pages first (kept) | 1,507 | 1,546 | 1,487 | 1,693 |
| Their parts' pages too | 1,583 | 1,583 | 1,486 | 1,744 |
| Everything in stages of 32 | 1,757 | 1,782 | 1,681 | 1,871 |

In a later series the kept one gained 1 to 3%. Asking for pages just ahead of the cipher lost 2%, and prefetching the outbox changed nothing. Samples gather at a prefetch, but later work already runs beneath it.

**That asking each rare feature is the cost.** One flag in place of those questions saved 120 instructions of 7,128. The rest is the protocol's own work, with no part over 150.

**That instructions were not the time.** The transport is about three fifths of user time, so 40% of its instructions are 24% of that. The earlier result was no puzzle. In the benchmark's delivery, ciphers now take
roughly 350 ns of 900, by samples.

## What else failed

- Skipping the prefetch for a turn that soon follows its packet made an echo's turn take 640 ns for 500. A turn needs other lines than a packet does.
- Passing a stream and the totals as parameters, so that the compiler may cancel terms, added 36 to 65 instructions: it then inlined less.

## What the profiles found

- **A compiler loads a field before it tests the flag that guards it.** `is_pending && lifecycle.has_ended()` so missed the cache in every delivery, for 2% of user time, in the timed build above too.
  Three pointers of the cold part now lie in the record.
- **Aligning the block to a cache line cost 256 bytes a phone**, since mimalloc then takes its next size: blocks lay 2,048 bytes apart, and lie 1,792 apart without it. Every timed build above paid that.
- A client's boxed state was not prefetched. It had a quarter of all samples in the benchmark, which plays both ends.
- A publisher read its group's empty line of waiters, for 1.6% of user time.
- Since `Plan::Streams`, [no probe went ahead of plain stream data](bugs/no-probe-ahead-of-plain-data.md) on a narrowed path.

## What is left

In the same runs a guided build took user time from 4.38 µs to 3.70, which is far more than any layout of data gave. In the benchmark's delivery it has 6% fewer instructions, and 428 code lines for 553.
Our hints close a quarter of that gap. Sharing one CPU, once, a delivery took 775 ns before them, 726 after and 724 guided, and a tick 1,013, 1,017 and 899. They are macros, because the compiler often
simplified a function's hint away. The table's last two rows were not timed on a quiet machine, nor was the cold part alone.

The prototype's lane also did less: no account with the scheduler for each use, no totals, no
queue and no lock for a member. What remains here is many costs of under 1% each.
