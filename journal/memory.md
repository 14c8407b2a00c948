# Memory: the budget, and what a phone costs

All figures are from a shared 32-vCPU EPYC virtual machine, one run each, with the `quick` profile.

## Phones that never read took the gateway past its budget

`non-readers.toml` held 660 MB of stream bytes against a 1 GiB budget, and 1,248 MiB was resident. A census of the heap
by size, taken with a counting allocator, split the difference.

| Step | Counted | Live heap | Resident peak |
|---|---|---|---|
| Bytes only | 660 MB | not taken | 1,248 MiB |
| Capacity and records counted, and chunks cut to size (8beceb4) | 660 MB | 730 MB | 1,124 MiB |
| The gateway's long messages inside the budget, not on top (65b0e2d) | 500 MB | not taken | 875 MiB |
| mimalloc 2 (48e4fa2) | 500 MB | not taken | 846 MiB |

The 70 MB between counted and live is the connections themselves. They stay outside: a million quiet phones must not
need a larger budget.

We guessed that spare capacity was most of the excess. It was a fifth. The rest is the allocator's: 4 to 8 KB chunks
are rounded up, and evicting a stream frees a block here and there in many pages. A library cannot count that for an
unknown allocator. The gateway knows its own, and gives the transport three quarters of the flag.

A partly acknowledged chunk now counts whole, because it is freed whole. `Stats::held_bytes` still gives plain bytes.

## Peers that dodge eviction

The first rule judged each stream by its age: a second without credit, or a second behind a gap. A peer beat it by
resetting its streams and opening new ones, or by granting one byte a second.

| Option | Verdict |
|---|---|
| Evict anybody past five eighths | No. It resets honest transfers, and applications that have paused. |
| Judge the connection by how long its bytes would take to clear | Built. It needs no state in a connection but one sum, and runs only past half the budget. A peer can still reconnect every second. |
| Keep far pieces aside, so that a hole costs nothing | Built. 100 one-byte frames held 3.2 MB, and now hold under 50 KB. Reconnecting then costs the peer traffic in proportion to what it holds. |

The age rule stays, because it acts at once and the other needs a second of watching.

- **A first version evicted slow peers only at each search**, 200 ms apart. The renewing peer of the test refilled in
  between, and a newcomer was refused. Those already known are now looked at every 10 ms.
- **Buffers first grew to powers of two.** 20,000 unread bytes then counted as 32,768, and a stream was evicted early.
  Up to 32 KiB they now grow in eighths of that.
- **Most of a message on each stream**, sent to a handler that leaves it unread until the rest comes, looks like an
  application that has paused. But a paused reader soon has a full window or the stream's end, and those are exempt. The
  rest are stopped only after 5 s, and only while newcomers are being refused. That hit paused applications
  whose peers had fallen silent, so [they now stay](bugs/K3-unread-bytes-evicted.md). A peer can still [reconnect](bugs/K63-reconnecting-peer.md).

Unread bytes of an ended connection cannot be evicted, since they were acknowledged. They are charged to the endpoint,
and come off what live connections may hold.

## A phone grew from 5 KB to nearly 9 KB in the first minute

We suspected old keys, tables that never shrink, or moves. The census found none of those. With `harbor.toml` at 25,000
phones and forced churn, the live heap went from 109 MB after the ramp to 154 MB at 45 s, and stayed there.

| Growth | MB | Why |
|---|---|---|
| Backlog of phones that vanished | 28 | 18 MB of ticks and room messages wait out the 30 s idle timeout, in buffers with much spare capacity. |
| Those phones' connections and records of sent packets | 17 | They are a tenth of all connections. |
| The allocator's slack | 20 | On top of 56 MB after the ramp. |

| Tried, at 25,000 phones | Resident | Kept |
|---|---|---|
| As it was | 220 MiB | |
| No huge pages | 183 MiB | No. 13 MiB of that is there when idle, and the run took 13.7 µs a message against 12.2. |
| Chunks copied to their exact size | 205 and 212 MiB | Yes |
| And mimalloc 3 told to purge at once and to reclaim across threads | 217 MiB | No |
| And mimalloc 2 | 198 MiB | At first. Near capacity it tripled p99, so version 3 is back (be23444, `cost-of-a-message.md`). |

Pages of small blocks were about 90% full. Most of the slack seems to be version 3's pages for larger blocks, which are
up to 4 MiB for each size and thread, and which huge pages make resident. At 50,000 phones version 2 held 370 MiB
against 400. Four alternating pairs of runs took 10.3 to 11.0 µs a message with it and 9.9 to 12.3 without.

With exact chunks and version 2, 50,000 phones on 4 workers for 3 minutes:

| Settings | After the ramp | Peak | A phone, over the idle 28 MiB |
|---|---|---|---|
| Default | 264 MiB | 378 MiB | 7.3 KB |
| Forced churn | 267 MiB | 381 MiB | 7.4 KB |

So forced key updates and moves cost next to nothing. The second run shared its cores, and its delays were not valid.
Both still crept up by about 5 MiB a minute when they ended. What is left to gain is in the layout: a connection of
1,360 bytes takes a block of 1,536, and 7 or 8 streams take 1,280.

## From 8.5 KB to 6.3 KB under lasting churn

Back on mimalloc 3, a 30-minute soak reached 430 MiB. This time the counting allocator also sampled call stacks and walked
the allocator's pages. All runs are of `harbor.toml` at 25,000 phones on 2 workers, with forced churn, after a minute.

| Where, out of 232 MB resident | MB |
|---|---|
| Connections, at 1,368 bytes in blocks of 1,536 | 41 |
| Stream tables | 35 |
| Unacknowledged bytes and backlogs, nearly all of vanished phones | 27 |
| Keys | 13 |
| The gateway's record of each phone, at 264 bytes in blocks of 320 | 10 |
| Records of sent packets | 10 |
| Directory, peers' IDs, timers, rooms and the rest | 26 |
| Program text, and the census itself | 19 |
| The allocator's slack | 51 |

We had suspected moves, leftovers of handshakes and closed connections. All that those left was 2 MB of peers' names.

| Step | Resident, MiB |
|---|---|
| As it was | 221, with the census's 7 |
| mimalloc 3.7, which has no 4 MiB pages and purges only whole huge pages (bca1b45) | 206, with the census |
| A phone's record in 160 bytes (fcc6267), and one copy of like peers' names (0be4087) | 198 |
| Idle streams shelved by the auditor | 184 |
| Also shelved once at the end of the handshake (49c9f2d) | 186, with the census |
| A connection in 1,280 bytes (afd18cc) | 170, and 174 from the 6th minute to the 12th |

With the `release` profile on an otherwise idle machine, 50,000 phones on 4 workers took 3.9 KB each after the ramp and
6.3 KB at the peak of 130 s. A million quiet phones on 8 workers took 3.2 KB each, and peaked at 3,276 MiB.

These changes cost no CPU that we could see. Four alternating pairs of runs, at 14,000 phones on one worker, took 9.12,
9.07, 9.09 and 8.97 µs a message before, and 8.78, 8.64, 9.32 and 8.49 after.

One thing got worse. Under `non-readers.toml` the peak rose from 886 MiB to 972, and stayed there in a run of 80 s.
Evictions seem to free scattered pages, and mimalloc 3.7 gives back only whole huge pages. A shorter delay before purging changed
nothing. `MIMALLOC_ALLOW_THP=1`, which lets it split them, gave 888 MiB. We kept the default: the peak is within the budget,
and faulting a huge page in again stalls a worker for milliseconds.

### Shelving

A stream that holds nothing and owes nothing is four offsets, a window and a few flags: 32 bytes in place of 160. Only a
lookup that misses the table looks at the shelf, so a stream in use pays nothing.

- **Shelving after 2.5 s every time** gave 186 MiB, and bringing streams back showed in the profile. Making a stream that has
  once come back wait 40 s gave 184 MiB, and a slow heartbeat then never pays.
- **The auditor alone saved less than the heap showed.** A ramp of 3 s left every phone with a full table for up to 10 s.
  Those blocks were freed later, but others of their size had settled between them: 19 MB of pages held 5 MB. Shelving
  when HANDSHAKE_DONE is acknowledged means that those pages are never taken.
- **A stream with a writer on another thread is never shelved**, so the async handles gain nothing from this.

### Not built

| Option | Why not |
|---|---|
| Drop or shorten a vanished phone's backlog, 0.8 KB a phone | It cannot be told from a phone in a tunnel, and is promised 256 KiB a stream. |
| Fewer or tighter records of probes to silent peers | About 0.1 KB a phone by our estimate, and it would touch how persistent congestion is found. |
| A connection in 1,024 bytes | Its cold part would need a larger block than it saves, and flags that cache what `next` reads. |

So 4 KB holds until phones begin to vanish, and not after.

## Huge messages: 10 MB in use, and 60 MB resident

On `huge-messages.toml` a phone seemed to take 320 KB, and we blamed the windows. But the heap of all 200 phones was 10 to
15 MB. Capping windows at 1 MiB or 256 KiB changed nothing that we could tell from noise. The rest was fixed cost:

- The allocator keeps a page of 512 KiB for each size from 10 KiB up on each thread, and huge pages make all of it resident.
  Long room messages came in eight such sizes, and now in four (9bbe11f). The price is that one in a backlog may take
  half as much again as the budget counts, where it was a quarter.
- The trays in which workers leave datagrams for each other were bounded in transmits, and bulk grew each to 2 MB or more.
  They now count bytes too (d6565b6).

| Runs of 4 s with the referee, 4 workers on 3 cores | KB a phone | Cores |
|---|---|---|
| Before | 310 | 0.40 |
| No huge pages, played by `moorline phones` | 147 | 0.48 |
| Without the bound on trays | 262, 284, 249 | 0.41, 0.45, 0.51 |
| Now | 203, 216, 180, 210, 234 | 0.36, 0.43, 0.47, 0.37, 0.53 |
| quiche, in turn with those five | 241, 189, 242, 262, 273 | 0.47, 0.43, 0.55, 0.53, 0.61 |

The referee fell behind in two of these runs: the one at 249 KB, and quiche's at 189.

Huge pages stay, because `harbor` needs them. We also wrote a version that relays a long message as pieces of 8 KiB, and
dropped it unmeasured: a drain that began between two pieces would have delivered half a message.

## The soak's slow rise

Resident memory rises by about 7% over a soak, long after the churn has settled. To tell a leak from slack, a gateway counted its live bytes
by size, with 30,000 phones and the stress flags.

| minute | 1 | 5 | 10 | 15 | 21 |
|---|---|---|---|---|---|
| Resident, MiB | 210 | 218 | 218 | 226 | 228 |
| Live, MiB | 158 | 158 | 159 | 160 | 165 |

Live memory moves between 156 and 165 MiB with the backlogs of vanished phones. The one lasting step was a block that doubled from 3 MiB in minute 14,
presumably a hash table that had filled with deleted entries. No other size gained more than 0.6 MiB. The rest is pages that the allocator keeps
partly filled. We had suspected the timer wheel's buckets, but they are freed each time round.

## Pressure slows senders first, and counts shared bytes once

In a rush of downloads, hundreds of ordinary phones that held under 8 KB were closed, and readers on slow links were
reset, while far less than the budget was resident. Four things changed.

| Change | Before it, in `tests/streams/memory.rs` |
|---|---|
| A floor of 16 KiB | A phone with 7 KB behind a gap was closed |
| Bulk senders share nine sixteenths of the budget | Downloads on deep queues were reset after 308 of 800 KB |
| A reader has stopped only if it moves under 1,200 bytes in four probe timeouts | A steady reader lost 360 of 920 KB |
| The overlap of shared chunks is measured | Each holder was charged in full |

`Bytes` does not name its allocation. Leaving out any that is not unique would let two connections hold any amount
uncounted. A table of pages would cost every send, and make seeds depend on addresses. So the overlap is measured only
once the plain sum reaches half of the budget, from a sample of 256 holders that is weighted by size. It is taken at one
instant, since freed addresses are used again.

`patch-rush` beside `commuters`, on one worker, closed and reset nobody in two runs, against 211 closed before. Downloads
ran at 492 and 399 MB/s, in 117 and 164 MiB, before and after the scheduler came. The commuters' p99 was 1.4 and 1.3 s,
where the prototype had 0.68 s.

Long room messages now wait unread in the transport, so the gateway's second budget is gone and streams get all of
`--memory-budget`. `non-readers.toml` therefore peaks at 1,204 MiB, where it took 981. That is 43 MiB more than the budget
and the 137 MiB of its connections together. Whether it is returned afterwards was not measured.

## Memory is not returned unless the allocator purges at once

`non-readers.toml` on 2 workers, one run each on busy cores. The budget and the connections' own state come to 1,161 MiB.

| mimalloc | Peak, MiB | 40 s after the phones had gone, with next to nothing held |
|---|---|---|
| Defaults | 1,200 | 1,198 |
| `MIMALLOC_ALLOW_THP=1` | 1,132 | 1,073 |
| `MIMALLOC_PURGE_DELAY=0`, in a shorter run | 954 | 91 |

So the library frees it all, and the allocator's delayed purge does not give it back. The default is unchanged, because what purging at once does to p99.9 is not measured.
