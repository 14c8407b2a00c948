# A gateway that loses half of its packets stalls its rooms on every gateway

**Found by** the tester of the keepers, a model, as a lead. **It is open.**

**How it shows.** In six simulated minutes with four gateways, each minute's longest wait was 12 to 34 s in rooms whose home was that gateway, and 0.9 to 5.4 s where it was
the second keeper. Rooms that it only read did not wait. Nothing was lost.

**Cause.** Beats are repeated, so it stays in for about 10 s at a time, while its links barely move and keep ending. Once out, it enters again and takes its rooms back.

A trace shows why the links barely move. An ACK that repeats a lost one times a long wait, so a round trip of 0.5 ms came to be taken for 20 to 90. The probe timeout then passes the link's own 250 ms,
and about four packets a second are all that a link sends, of which a quarter are answered. Most stalls had no link's end in them.

**Tried, and not kept: links that probe more.** These are the longest waits in the test's scene, in two minutes of each of six seeds.

| | s |
|---|---|
| As it is | 8 to 96 |
| A link ends after 100 unanswered probes, not 8 | 8 to 30 |
| It also probes a sibling that is heard, while nothing is acknowledged | 10 to 52 |
| That, every 50 ms | 4.7 to 17 |
| That, every 20 ms | 2.2 to 3.7 |

The last is within the test's 7 s, but the test's rooms say next to nothing. Two packets in 20 ms, of which half arrive, are 60 KB a second, so a gateway with phones would still stall its rooms.
And every sibling would send twelve times as many probes to a gateway that is only slow, which [has buried one before](dials-bury-a-slow-gateway.md). So the rooms must leave that gateway.

**Untried cures.** It could stay out until several beats in a row have had answers. That leaves the first stall, and delays every entry on a lossy network. Or it could give
its rooms up while its links keep ending, but a status that says so cannot be taken back beside 0.2.0.

**Test.** `a_gateway_that_loses_half_of_its_packets_holds_up_no_room_elsewhere` is expected to fail.
