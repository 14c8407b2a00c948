# A member that moved heard nothing until its room's whole backlog had passed

**Found by** a model that checked a record of clients' requests.

**How it showed.** Movers heard nothing for up to 8.8 s, and 40 of them made their gateway hold 74 MiB.

**Cause.** A new replica attaches at the log's head. A member that arrived behind that gathered every entry in a copy of its own, and its stream got none until it reached the head.

**Fix.** The stream gets those bytes as they come. With [credit](../one-queue-for-a-replica.md) a backlog also waits in the replicas, so the head is at most one credit for each gateway ahead.

**Test.** `a_member_that_moves_to_a_newcomers_gateway_goes_on_hearing_its_rooms_backlog`, which failed before.

**Script.** It passed once, with at most 0.7 s of silence, and so did its control. With 40 movers and a budget of 64 MiB it passed once too: nobody was reset, and their gateway held 8 MiB.

**Cost.** Each mover's stream still has its own copy of that stretch, until it is acknowledged. Not timed.
