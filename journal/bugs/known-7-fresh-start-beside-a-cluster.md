# A fresh start beside a running cluster gave two, with no split at that time

**Found by** a model that traced cluster seed 5106.

**How it showed.** Two of five were restarted together with a list of themselves, while the other three ran and heard them. In a later split both sides were in.

**Cause.** A first start took generation 1. Gateways whose list had ever changed took that bench for a retired one, and went on counting their own.

**Fix.** A first start takes a generation above any that a gateway off its list tells of. It still adopts none of their benches. They then need the new judges, like gateways that were removed.
My first try also counted the new bench when they told it back, and so never ended.

**Still open:** [a split during the start, and two judges with one number](../dead-or-cut-off.md#what-stays-of-k7).

**Test.** `a_fresh_start_that_unlisted_gateways_hear_leaves_no_two_majorities_in_a_later_split`, which gave two homes before.

**Cost.** A judge that is started by mistake with a list of itself alone becomes the only judge, until it has the right list. No format changes.
