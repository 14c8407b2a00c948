# seats-2: a take-over cut history to the defaults

**Found by** a model that tested sessions and their seats.

**How it showed.** Both processes set 10 minutes on the line after `serve`. A sleeping player then heard 3 of 200 messages and a gap.

**Cause.** The successor trimmed its rooms before the application had an endpoint to call.

**Fix.** Until `limit_history` is called, for at most 10 s, a successor keeps all that it took over. Passing the limits on was the other way, but 0.3.0 would send none, and a successor could never return to the defaults. `moorline-rooms` now exports `HistoryLimits`.

**Test.** `a_take_over_keeps_the_history_until_the_successor_has_set_its_limits` in `moorline-rooms/tests/server/seats.rs`.

**Cost.** A successor that sets no limits keeps up to 10 s more, for 10 s.
