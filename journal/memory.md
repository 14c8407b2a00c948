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
  rest are stopped only after 5 s, and only while newcomers are being refused. That can still hit a paused application
  whose peer has fallen silent, and a peer can still reconnect every 5 s.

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
