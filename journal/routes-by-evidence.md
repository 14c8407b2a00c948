# Only evidence ends an attempt on a route

## The problem

Testers, all models, found some twenty bugs in a client's routes. Most had one shape: a fixed time ended an attempt that was still good, or kept one that was dead.
A tunnel was left to TCP's backoff for 5 s, a network's ClientHello was replaced after 750 ms, a challenge was forgotten after 1 s, and all of those ran while the client was suspended.

The ferry's seeds had one round trip, no TCP backoff and no filters. Each seed now ends with two hardships: short-lived or one-way tunnels, a long outage with backoff, a suspend, a filter by size or by header,
or a round trip of up to 800 ms. Before the fixes 22 of the first 30 seeds failed. After them seeds 0 to 499 passed.

## The rule

A timer may start another attempt, and only evidence ends one. A client's own absence is nobody's silence.

## Tunnels

A route has one open tunnel and up to four that are being dialled. The first to open replaces the others, and an ACK by the open one ends the dials.

| Option | Result |
|---|---|
| One tunnel, given up after 5 or 10 s (0.2.0) | Waits of up to 4.6 s after an outage. A tunnel that worked downwards was never given up. |
| One tunnel, given up after 1 s | Not built. No tunnel could open over a round trip of 333 ms, or with a slow verifier. |
| A fresh dial every second, beside the others | Not built. Every phone would send an overloaded ferry, or that of a paused gateway, a handshake a second. |
| **The same while no dial connects, and a backoff to 5 s once one does** | In scripted outages of 1 to 21 s every wait is within 2 s and three round trips. A pause of 20 s costs at most six handshakes. It needed `TunnelEvent::Connected`. |

In a handshake an open tunnel still has 5 s, since a server does not follow Initials to another.

## Dials

A handshake for each network at once would obey the rule fully, but a connection has one TLS session. That was not built. The race stays on a network while its tunnel makes progress,
and with a server that acknowledges every probe. A route by UDP whose round trip passes 750 ms still needs the second round.

## Narrow routes

| Option | Result |
|---|---|
| The server tells the client | Not built. It needs a frame, and does nothing for a gateway of 0.2.0. |
| The client moves when packets go missing and only small ones come | Not built. A lossy match looks the same. |
| **That only raises the question, and a padded challenge answers it** | A transfer of 200 KB ends within 6 s, whichever direction is narrow. Ten minutes of 5% loss still cause no move. |

## What failed

A client first hurried its next challenge whenever the server was heard, as a server does. On a path that drops challenges, each loss drew a probe whose ACK hurried the next: 16 full datagrams a second without end.
`lost_probes_never_hold_the_smallest_window_shut` caught it.

The first tests of routes-3 and routes-11 passed without their fixes, and were rewritten until they failed.
