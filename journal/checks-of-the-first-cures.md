# The first cures of 0.2.0's bugs: what they cost, and who tried them

## The cost

eb4eec6e (old) and 3fd8a9e6 (new) were timed alternately, three times each, on an idle virtual machine with 32 EPYC cores, on loopback.
That build still had [the fence](bugs/freezes-1-to-7-the-fence.md). No fix was timed alone. Every run was valid, and kept every promise.

| `harbor.toml` | | Old | New |
|---|---|---|---|
| The referee, 50,000 phones, 4 workers, 15 s | Cores | 2.31, 2.21, 2.22 | 2.29, 2.31, 2.27 |
| | p99, ms | 1.57, 1.43, 1.43 | 1.49, 1.51, 1.47 |
| | Bytes a phone | 4,414, 4,206, 4,246 | 4,192, 4,205, 4,163 |
| `moorline fleet --cluster --gateways 4 --workers 2 --phones 4000 --duration 20 --kills 0 --pauses 0` | Cores | 2.06, 2.05, 1.96 | 2.22, 2.12, 2.17 |
| | Rooms' median, ms | 1.94, 1.97, 1.98 | 3.08, 3.19, 3.10 |
| | Rooms' p99, ms | 3.76, 3.77, 3.80 | 5.14, 5.74, 5.21 |
| | Bytes a phone | 8,132, 8,267, 8,526 | 10,242, 10,242, 9,991 |

One gateway's medians of CPU and delay are within the old range. A cluster pays 6% more CPU, 24% more memory for a phone, and 1.1 ms for a room's message.

The referee also played 50,000 phones for 35 s through a take-over from old to new and back, with `--rotate-reset-key-every 2s --update-keys-every-packets 200 --shuffle-per-s 500`.
Three runs had nothing wrong, stalled, closed, reset or refused. The slowest messages took 198, 105 and 127 ms, so the first passed a take-over's 150 ms, as 0.2.0's can.
All three missed the referee's delay budget, with a p99 of 29, 14 and 20 ms. No take-over from old to old was timed beside them.

## The testers

All were models, and none had written what it tested.

| Part | Build | Finds |
|---|---|---|
| The core and the cluster, with a record against the promises | 0.2.0 | ledgers-1 to 4 |
| Clients, the ferry and browsers | 0.2.0 | pages-1 to 4 |
| The operator's tools | 0.2.0 | runbooks-1 to 5 |
| The fixes of joins, exits, calls' order, early streams, the ferry and C | 0b8449b7 | mends-1 to 5 |
| The fixes of rooms and moves | 76dbb7db | queues-1 |
| The second copy, membership and detours | db02f7d0 | keepers-1 to 4 |
| The fixes of take-overs, stops and routes | 1563aa2e | freezes-1 to 8 |

So the fixes' own testers found 18 bugs, most of which a fix had caused. No new tester has tried the cures of those 18, the fixes for real browsers or the tools, or moves on the handles.

## New finds that are open, with no fix tried

Each has a script in `testbed/known/cases`, and a file in [bugs/](bugs/README.md). Their causes come from reading.

## Leads that nobody has traced

- known-2's script failed in one of its last two runs: four messages of one stream on a cut-off gateway went unheard, in a room whose one other member got code 3. The same checker flagged 25 streams in a record of cuts before the second copy, and two records since. Their rooms may have had no listener left.
- That checker still demands code 3 of a room whose home is lost, which the second copy has made wrong.
- In a cluster that mixes both releases, repeated kills or cuts of an upgraded gateway gave code 3 and unheard messages in 6 of 10 rounds.
- A gateway with 50% loss stalled other gateways' members for 12 s, with no error. One run of keepers-3, before its fix, left a member without its FIN.
- After one link had been cut for 8 s, a stopping gateway still waited at 22 s.
- A soak of take-overs on the handles, on shared CPUs, had datagrams with no outcome and parked connections that were told "replaced", in 4 of 5 runs. A later build's soaks had none.
- A sweep of 488,685 stream halves had 4 hung quinn writers, 25 missed closes and 4 that timed out.
- A session whose request, settings and close arrive together can leave its early streams unread.
- TCP at 32 kbit/s dials again and again, with gaps of 8 s.
- A patched sibling's damaged records caused endless minting of IDs, and four caught panics.
- Under overload, rooms' backlogs reached 85 s. All of that is at risk in known-3.
- A list that is cut within the gateway's own port is accepted. Each of two runs behind a balancer that rewrites addresses had one unheard message.
