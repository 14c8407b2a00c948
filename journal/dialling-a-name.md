# Dialling a name

**Problem.** 0.1.0 took only addresses. A failover tried a name's addresses one after another, for 2 s each, so broken IPv6 made a login take 2.4 to 6.4 s.
`moorline connect` kept one IPv4 address, and failed on a host with only IPv6. In C, a look-up would have blocked the game's frame.

## Where the look-up lives

| Option | Outcome |
|---|---|
| In the async `connect_host`, before the dial | Not built. Handlers, `Connecting`, the failover and C would each need their own waiting and cancelling, and the simulator would see none of it. |
| Once, when a failover starts | Not built. A failover lives for hours, and an operator replaces a dead gateway by changing its name's address. |
| **In the connection**, whose first packet waits for an address | Chosen (`connection/routes/naming.rs`). Whatever takes a `Dial` takes a name, and the handshake's deadline and `abort` cover the look-up. |

The core knows only a `Resolver` that answers from any thread. The library's is `getaddrinfo` on a pool, with one call for equal questions. A resolver that speaks DNS itself
would miss the system's cache, its VPN and its NAT64 addresses, and add to a phone's library. The price is that A and AAAA come together, and that a call cannot be cancelled:
`moorline_shutdown` waits for it.

Only Android lets a program ask a given network's name servers. That code is type-checked, and has not been run. Elsewhere a dead Wi-Fi that is still the default takes the look-up with it, so
the last answer joins the race after 500 ms, or at once after a failure. Using it at once was rejected: a gateway that was taken out of the name would keep winning.
In the first version a last answer with no route on the new network ended the dial while the new one was on its way. The dial now waits for that.
A client's very first dial on such a Wi-Fi still fails.

## What is remembered

The prototype (67a860a7) measured 43 ms for a dial on a 40 ms path, 293 with IPv6 dropped, 627 with UDP dropped, and 127 with TCP first. So each network's winner goes first.

- **Its kind, and not its address**: the IP version, and UDP or TCP. It is the network that blocks, so the next name of a failover's list gains too, and DNS keeps its say over addresses.
- **For ten minutes from its first win.** TCP with a head start always wins, so a time from the last win would never end.
- **A name's addresses rotate after each [miss](bugs/dials-keep-their-port.md).** A draining gateway answers, with a refusal, and would win every race that it led.

Dials to an address neither use nor teach the winners, so one client that plays many phones behaves as before.

**Tests.** `faults/names.rs`, and `a_name_is_reached_by_whichever_ip_version_works`, which has the system's resolver and a hosts file of its own.
