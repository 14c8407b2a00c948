# A successor that hung in `on_taken_over` held everybody for 10 s (narrowed)

**Found by** a model that [tested the commit](around-the-commit.md).

**Cause.** The hook had the patience of a step outside the freeze, although every peer waits for it.

**Fix.** It has 2 s, so that with the longest freeze no stream waits the 3 s that count as a stall. The deploy then fails, and the old process serves on.

**Why not 100 ms,** like the other steps. Those are tried again, and the hook cannot be called twice. A hook that hangs looks like one that is slow until it returns, so
any limit both fails the deploys that need longer and holds everybody for that long. Running it after the commit, as `ddf82da` did, would hold them for good.

**Test.** `a_successor_that_is_slow_over_the_saved_state_is_given_up_before_streams_count_as_stalled`, which failed with 10 s.

**Cost.** A hook that needs 2 to 10 s now fails its deploy, and so does a successor that is kept from running that long at this step.
