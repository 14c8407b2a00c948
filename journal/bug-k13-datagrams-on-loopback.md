# A few datagrams in a million do not come back on loopback (K13): partly traced

**Found by** the model that [measured datagrams](datagrams.md#at-scale): 20 to 27 of 1.69 million.

**What was run.** `workloads/datagrams.toml` with 2,000 phones for 8 s, on a busy host, with its churn taken apart. Each run sent 283,000.

| Churn | Did not come back | In the gateway's counters |
|---|---|---|
| None, twice | 3 and 0 | 3 and 0, as `replaced` |
| Changes of address, twice | 12 and 1 | One lost packet, and nothing |
| Phones that close, vanish and update keys | 13 | 2, as `closed` |

**Cause.** Without churn each is counted. Both ends send with `replaces`, so a datagram that waits while its successor comes makes way, as it should. With churn, the likely
causes are an echo on its way to a phone that has just left or moved, and the same replacing at the phone. The phones' own counters were not read, so that is not shown.

**Not changed.** No promise covers these datagrams, and nothing points to a fault of the transport. There is no test.
