# The ferry, and a client's carrier

## The problem

Between 3 and 5% of networks block UDP, and their players could not connect. [The player's address](ferry-address.md) has its own entry.

## What goes over TCP

The prototype (`journal/prototypes/routes/paths.patch` in 67a860a7) measured a tick's p99 in ms on a 40 ms round trip, with a download's Mbit/s.

| | Clean | 2% loss | Beside a download on 10 Mbit/s | Both |
|---|---|---|---|---|
| UDP | 22 | 69 | 59 (9.1) | 79 (9.1) |
| **The same QUIC packets over TCP** | 22 | 112 | 59 (8.9) | 200 (1.5) |
| Bare TCP, standing in for QMux | 21 | 112 | 418 (9.7) | 152 (1.9) |

For 2,500 phones, TCP in the workers took 0.08 of a core, a plain ferry 0.20, and one with TLS 0.29. TCP in the workers needs sockets that follow moves and
take-overs, so the ferry won. It now speaks WebSocket (tungstenite), for proxies, which costs one more round trip.

## Where the client's half lives

| | |
|---|---|
| A socket in the platform's datapath, as in the prototype | It cannot tell a connection that its tunnel is new, and quiet phones then waited 10 s. The simulator would not play it. |
| A route in the connection | It is where racing and the watch will go. A tunnel is shared by a route's connections, so it needs a home outside them anyway. |
| **A carrier in the core, before the datapath, over a trait of six calls** | Chosen. Seeds play its waits, bounds and redials. |

The real tunnels have a thread for each worker, since a platform's verifier may block. That costs a wake-up each way.

**TLS.** Our provider had no record ciphers, and turning on one of rustls's own makes some programs panic. So there are three suites over ring, tested
against rustls's aws-lc ones. Skipping the ferry's certificate would pass intercepting proxies, and QUIC would stay safe. It is verified all the same, since
that can be loosened later and not the reverse.

**Falling back**, until [routes](routes.md) replaced it. A dial's Initials are kept. After 250 ms they go by UDP again, and TCP is dialled. The repeat matters: the first probe timeout is 1 s, so without it
one lost Initial would put a phone on TCP for good. TCP needs three round trips first, so UDP wins if it works. A race starts only with a dial. I first meant to start
one at any Initial, but one that follows a Retry has a token for the UDP address, and would draw INVALID_TOKEN through the ferry.

**A new tunnel** is a NAT's rebinding to the server. The carrier has the route's connections probe, so that the server learns of it. A ferry's machine that dies
sends nothing, so a tunnel that has owed an answer for 5 s is dialled again.

**1,400 bytes.** TCP would pass any MTU probe, and a phone's next ferry may have to forward in an envelope.

**The rate limit** first slept for the rest of the second, which would have held a match up behind its own upload. It now paces.

## What seeds judge

`moorline-sim --ferry` plays five phones and three gateways, with ordered links that stall, lose segments, end and vanish. The first 3,000 seeds passed, so I planted
the bugs in `planted/ferry/` to see the rules fail.
They were caught at seeds 15 (a new tunnel untold), 0 (no repeat of the Initial), 1 (a dead tunnel kept) and 0 (any key believed).

## Figures

All are from `--profile quick`, on a machine whose load was 27 to 41 on 32 cores.

| | |
|---|---|
| A dial whose UDP is unanswered, through a relay that adds 40 ms of round trip | 420 to 443 ms in 8 runs. Seeds demand 1 s. |
| The ferry, for 2,500 phones of `harbor.toml` among 5,000 | 0.44 of a core, and 0.55 under `perf`. The aim is 0.35 in all. |
| Its memory | 21 KB a tunnel, besides the kernel's. The prototype had 8. |
| A download of 100 MB on loopback | 0.5 s |

The phones found every promise kept, but called the run invalid for their own lag, so it says nothing of the delay budget, which [later runs kept](ferry-cost.md). The kernel has 70% of the ferry's time, and
two of its functions that suggest wake-ups have 22%. "Have a ferry's worker pause before it sleeps" tries 300 µs of batching. It is taken out again, since it adds delay
and its gain is unmeasured. `testbed/ferry/cost` compares the two on a quiet machine, and [a pause won](ferry-cost.md).

The C library is built without the feature `tcp`, so it depends on no WebSocket code. Its size was not measured.
