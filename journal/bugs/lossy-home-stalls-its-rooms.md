# A gateway that loses half of its packets stalls its rooms on every gateway

**Found by** the tester of the keepers, a model, as a lead. **It is open.**

**How it shows.** In six simulated minutes with four gateways, each minute's longest wait was 12 to 34 s in rooms whose home was that gateway, and 0.9 to 5.4 s where it was
the second keeper. Rooms that it only read did not wait. Nothing was lost.

**Cause.** Beats are repeated, so it stays in for about 10 s at a time, while its links barely move and keep ending. Once out, it enters again and takes its rooms back.

**Untried cures.** It could stay out until several beats in a row have had answers. That leaves the first stall, and delays every entry on a lossy network. Or it could give
its rooms up while its links keep ending, but a status that says so cannot be taken back beside 0.2.0.

**Test.** `a_gateway_that_loses_half_of_its_packets_holds_up_no_room_elsewhere` is expected to fail.
