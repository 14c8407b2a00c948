# A few datagrams in a million did not come back on loopback, uncounted (K13)

**Found by** the model that [measured datagrams](../datagrams.md#at-scale): 20 to 27 of 1.69 million.

**What was run.** `workloads/datagrams.toml` with 2,000 phones for 8 s, on a busy host, with its churn taken apart. Each run sent 283,000.

| Churn | Did not come back | In the gateway's counters |
|---|---|---|
| None, twice | 3 and 0 | 3 and 0, as `replaced` |
| Changes of address, twice | 12 and 1 | One lost packet, and nothing |
| Phones that close, vanish and update keys | 13 | 2, as `closed` |

**Cause.** Without churn each is counted. Both ends send with `replaces`, so a datagram that waits while its successor comes makes way, as it should.
With churn, a script shows the rest. A datagram goes to an address that the phone has just left, which no server can know yet. Too few packets follow it for loss detection, and the new path's validation
then gives it up. That counted nothing, though `report_as` did say `Lost`. The rate fits: with 1,012 changes of address 1 of 175,000 was missing, and with no change none.

**Fix.** Packets that a change of path gives up count in `packets_lost_total`.

**Test.** `a_datagram_that_goes_to_an_address_just_left_is_counted_as_a_lost_packet`, in `moorline-core/tests/faults/migration.rs`. It failed before.

**Cost.** Some of those packets have arrived, so the counter can be high by a flight for each change of path.

**Not shown.** That the real runs' counters now add up. What a phone replaces or drops is in its own counters, and an echo to a phone that has just closed is in none.
