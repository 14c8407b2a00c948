# A full gateway destroyed its own connections when their move was refused

**Found by** a model that tested moves between gateways from outside.

**How it showed.** Three gateways at `--max-connections 200` lost 176 and 164 of 600 phones after one change of the balancer's hash.

**Cause.** The source asked for a place for a refusal while the connection still had its own, so a full one got none. A newcomer took the freed place.

**Fix.** The place is registered beyond the limit, before the record is sent, and a departure cannot exist without one. The directory has one more slot for each partition. Giving the connection's own slot a new tag would not do: another partition can read the refusal while the old connection is still in its table, and positions are kept by slot.

**Test.** `a_full_source_keeps_the_place_of_a_connection_that_is_refused`, which failed before.

**Its script** kept 600 of 600 phones through 8,608 refusals. With grants it has no refusal.

**Cost.** For an instant `connections` can pass the limit by one for each worker. Not timed.
