# tallies-1: a move reordered one gateway's messages

**Found by** a model that tested the cluster from outside.

**How it showed.** Two phones of one gateway said "first" and "second". It got SIGTERM while its path to the home dropped packets, and the room heard "second" first.

**Cause.** The target sent the mover's entries at once, while its neighbours' earlier ones were still in the source's queue.

**Fix.** The target holds them, and what is queued behind them, until the source says that its queue has passed those (`replica/overtaking.rs`). Holding the move back instead was not built: a busy room's queue is never empty.

That wait must end if the source goes out, loses its link to the target, or has had no home for 3 s, or it would stop the room on the target. So the member also takes along a copy of the source's queue, which the target then
sends first (`replica/forerunners.rs`). While a part of that queue is unsent, the member does not move.

| Option | Why not |
|---|---|
| Go on waiting, with the mover alone | A source that died after the move would silence a member of a sound gateway until it is restarted. |
| Hold the record back until the queue has passed | The whole connection would stand still for as long as a link is behind. |
| Seats for the neighbours' entries on the target | Each would need a place in the log, and a thousand movers would queue the same entries a thousand times. |
| No limit on the copy | A backed-up room has up to 16 MiB, for each member that moves. |

**Still open:** a queue of over 16 KiB is not taken along (`nor_does_it_pass_a_backlog_that_is_too_long_to_take_along` is expected to fail). And 0.2.0 takes no part.

**Test.** `a_member_that_moves_does_not_pass_what_a_neighbour_said_before`, `a_member_does_not_pass_a_neighbour_although_its_last_gateway_goes_out_just_after_the_move` and
`a_fin_and_a_close_follow_a_neighbours_message_that_its_gateway_cannot_deliver`, which all failed before. Mild seeds now judge movers' order too.

**Cost.** Two short frames and up to 16 KiB for each member that moves. What it says at once waits a round trip between the two gateways, or for as long as the source's queue is behind. A member cannot leave a gateway that has neighbours' messages and no home. Not timed.
