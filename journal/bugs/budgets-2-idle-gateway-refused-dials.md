# budgets-2: an idle gateway refused good dials for its uplink

**Found by** a model that tested the cures for overload. [The cure of ledgers-3](../handshakes-on-a-full-uplink.md) caused it, and it was never released.

**How it showed.** After 25 abandoned handshakes and one vanished phone, 300 good dials drew 208 refusals.

**Cause.** One probe timeout counted as harm, and 17 unfinished handshakes were blamed however little they sent.

**Fix.** They are blamed only while they waste more than their ration would allow, and those that are a second old account for a second of that.
One timeout still counts, since a lone quiet phone gives no more. So a real flood of over 4 Mbit/s, beside phones that have mostly vanished, is rationed even on a wide uplink.

**Test.** `a_few_abandoned_handshakes_and_a_vanished_phone_hold_up_no_rush`. It failed before.

**Cost.** A flood is rationed some 125 handshakes later.

**What is open.** An outage strands handshakes and phones together, which looks like a flood. One of 2 s now costs no refusal at 500 dials a second, but 13,213 at 1,500.
`an_outage_in_a_rush_has_nobody_refused` is expected to fail. An untried cure is to lift the ration once most new handshakes finish.
