# dials-11: the server had no ID left for the tunnel that worked

**Found by** a model that scripted what [frames-3](frames-3-narrow-route-after-new-addresses.md) had left.

**How it showed.** After new addresses, a phone whose UDP drops large datagrams took 4.3 or 5 s to reach TCP. In a wider set of such scenes, one had not after 10 s.

**Cause.** Each challenge by another route costs the server one of the phone's IDs, and in an outage it cannot ask for more. So every third challenge of a search brings new ones. But that counts only those that follow a probe's answer,
and not the next network's first, the validation of a new socket or the checks of a route's width. A tunnel opens last, and so met the shortage. Either the server could not answer it, and its next turn came 4 s later,
or it answered, gave that ID up for the next challenge, and could not follow the move until the phone's validation had timed out.

**Fix.** A tunnel's first challenge in a search always brings new IDs.

**What lost.** New IDs at a move, if another route had been challenged since, cured only the second way.

**Tests.** `it_reaches_tcp_as_soon_if_that_udp_drops_large_datagrams` and `and_if_the_udp_of_both_networks_does` were expected to fail. Their longest waits are now 1.0 and 2.14 s.

**Cost.** Up to four more NEW_CONNECTION_ID frames for each tunnel in a search, and their retirements. They count towards the 24 that may be unretired, so a long search has fewer later rescues.

**What is left.** The challenges back off while the routes by UDP have their turns. Of 288 scenes with round trips of 2 to 120 ms, four pass P5's bound, by up to 0.23 s. `and_on_a_longer_path` is expected to fail.
