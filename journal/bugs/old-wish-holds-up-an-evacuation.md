# A handler's wish kept its connection out of an evacuation

**Found by** a model, when a change to a cluster's start shifted a test's timing. The connection was drained, although a sibling had room.

**Cause.** The evacuation skipped a connection that was already wished to a gateway that takes nobody. That wish lasts 5 s, and the drain begins after
3.

**Fix.** An evacuation drops earlier wishes.

**Test.** `no_connection_moves_to_a_gateway_on_another_port` failed without it. There is no script.

**Cost.** None.
