# known-2: acknowledged messages on a gateway that was cut off went unheard

**Found by** the tester that checked a record of clients against every promise, a model.

**How it showed.** Its script failed in one of two runs, and again in one of four.

**Cause.** In the runs that were traced, no message had been dropped. The script has rooms with no witness. The flagged message's only listeners were on the gateway that was
cut off, and had code 3. Its room was empty when the cut healed. With a witness in every room, four runs with the same cut had no such breach, two of them before any fix.
One flagged a message of a healthy gateway instead, in a room whose witnesses were all behind the cut.

Reading for it found three real losses: [a stale mark](tallies-3-long-cut-drops-messages.md), [a log that was being dropped](known-2-log-dropped-as-unread.md), and the
gateway's overtime, which ended a stop a minute after `--drain-timeout` whatever it held. With a cut of 95 s, that lost messages of 38 streams.

**Fix.** Only a signal ends `moorline gateway`'s wait for rooms' messages. The same run then lost none.

**Test.** `a_stopping_gateway_outlasts_its_overtime_for_an_acknowledged_message`.

**Cost.** A gateway that can never deliver them, since its cluster has gone, no longer fails by itself. It logs what it owes until its supervisor kills it.
