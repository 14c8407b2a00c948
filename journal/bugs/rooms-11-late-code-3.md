# Gateways with two links gave code 3 after 7.8 s

**Found by** a model that tested rooms. The manual promises 7.

**Cause.** The idle second link needed its own probes before it ended.

**Fix.** Such a cut no longer ends a link, since it takes [a detour through a judge](../detours.md). Beside 0.2.0 it still can, and code 3 may then be
as late.

**Test.** `a_link_goes_round_a_cut_or_a_narrow_path_and_comes_back_when_that_heals`.
The script waited for code 3. It was adapted to accept a cut of 20 s in which no member ends and a new join is greeted on each side, and passes.

**Cost.** [The design](../detours.md#cost-and-limits) has it. Nothing was timed.
