# The prototypes

Five throw-away patches were built on c359ef6 to find out whether a design works. They hold the losing designs too.
Commit `675b292` has them: `git show 675b292:journal/prototypes/NAME.patch`. Each applies alone to c359ef6.

| name | what it showed |
|---|---|
| `isolation` | Bystanders beside a room of 10,000: p99 from 15 s or more to under 5 ms. Reading first matters most, and even shares of work fail. |
| `congestion` | Four controllers on a grid of paths. Keel gave ticks 13 / 51 ms beside a download. BBR broke P1, and Copa starved under jitter. |
| `take-over` | Live connections pass to a new process, with no message over 100 ms late, if they are copied while the old one serves. |
| `speed` | A fifth off our own time, and a list of what gains nothing. |
| `xdp` | AF_XDP takes a third off a message's cost, nearly all of it in sending. |

## Built on 20c7414

Commit `67a860a7` has them: `git show 67a860a7:journal/prototypes/NAME/`. The seven of `lost-data` apply in order, and `receipts` on top of those.

| name | what it showed | where it stands |
|---|---|---|
| `lost-data` | A task that awaits its store lost or repeated 107 of 2,500 records in 21 deploys, wherever it saved. Parked by value, none in 18. It cost 22% more memory, and a drain of Harbor's phones took 25 s in place of 2. | Built: [parked streams](parked-streams.md), [drains](drains.md), [withheld ACKs](withheld-acks.md) |
| `receipts` | Frames in place of withheld ACKs added 726 lines and removed 651. At 15% loss they falsely confirmed quinn in 10 and 16 of 120 streams, and a 0.1.0 echo read everything in 0 of 80 closes. | **Lost** |
| `cluster` | A move between machines took 110 µs and paused a phone for 1.3 ms. Groups with a home cost half of what NATS did, which also left 281 silent gaps at a kill. With each gateway judging alone, one pause left 693 logs for 415 rooms. | [Links](cluster-links.md) and [who is in](cluster-membership.md) are built |
| `speed` | A message costs 7.1 µs where the roofline is 2.85. Local changes gave 1.2 times. One flat record for each connection held 1.8 times the phones on `harbor.toml`, but 1.3 and 1.1 times on mixes that it had not seen. | To build |
| `routes` | One connection survived dead Wi-Fi in 170 ms, and blocked UDP, with no change to the gateway. | To build |
| `turns` | Fair queueing with two small reservations is 766 lines shorter than the turns, and passes the tests of five known stalls. With no reservation it starves. | To build |
