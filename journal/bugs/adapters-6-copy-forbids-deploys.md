# adapters-6: an echo by `copy` cannot be deployed while it is behind (open)

**Found by** a model that tested [the wait for unsaved readers](watches-1-2-6-unsaved-bytes-forbid-a-commit.md).

**How it showed.** Healthy phones took the README's echo slower than they sent. The deploy failed after 5 to 20 s, and the old server served on.

**Cause.** `copy` can never save. Once its buffer is full it holds bytes that were acknowledged, and does not wait for more.

**Fix.** None that loses nothing. Before, the deploy passed and failed those streams, while a close could confirm what `copy` held. ddf82da corrupts them, and its manual forbids `copy` in a pausable task.
Telling it from a task that is about to store a record would need to see inside the call.

**Test.** `a_take_over_passes_beside_a_copy_that_is_behind` is expected to fail.
