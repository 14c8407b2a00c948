# peaks-1, K83: loud rooms took the quiet rooms' history

**Found by** a model that tested the cluster at its limits.

**How it showed.** With 150,000 sessions of `harbor.toml` on three gateways, a quiet room kept 11 to 18 s. Each kill gave gaps, as did a tunnel of 45 s. Small budgets showed the same at small loads (K83).

**Cause.** Memory lowered one age for all rooms, and matches filled history's share in 15 s.

**Fix.** It lowers a length, so the longest histories yield first. [The design](../history-by-length.md) has the options and the cost.

**Test.** `loud_rooms_yield_first_so_quiet_ones_keep_two_minutes` in `moorline-log/tests/history.rs` plays Harbor's rooms at a 64th of their number. Before the fix its first card game had a gap. The tester's script, at an eighth of Harbor's bytes, now has no gap and holds at most 49 of 128 MiB.
