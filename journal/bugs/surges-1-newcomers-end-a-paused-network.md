# surges-1: newcomers from other networks ended a paused application's phones

**Found by** a model that tested the memory budget and pollers, on real processes. The cure of [known-31](known-31-one-network-keeps-newcomers-out.md) had caused it.

**How it showed.** An application paused for 10 s, while 130 phones behind one NAT held 92% of the budget. Phones from elsewhere were still admitted, and 96 of the 130 lost their connections.

**Cause.** The largest networks counted for only five eighths against the others' newcomers, so admission took the budget past its end.

**Fix.** [That cure was taken back](../large-networks.md#why-it-was-taken-back), in "Refuse every newcomer again while memory is short". In the same scene all newcomers are then refused, and nobody is ended.

**Test.** None was added for it.

**Cost.** known-31 is open again.
