# admitted-10: a take-over lost what another thread had changed in a handler

**Found by** a model that tested the admitted limits (K11). A thread credited handlers until `Service::pause` stopped it, and the successor lacked 24 to 350 coins with no error.

**Cause.** A connection was copied again only after a turn.

**Fix.** Each copy keeps a 64-bit hash of what its handler saved. After the pause, every handler that has had no turn since is saved again, 2,048 in each step of the freeze, and those that differ are copied.
The handles' bridge, whose state changes only in turns, is spared.

The hash is of the very bytes that were copied. A second, cheaper call for only the application's part could see a value that changed and changed back around the copy.

**Test.** `a_handler_that_changed_without_a_turn_is_copied_again_in_the_freeze`, which failed before. It also shows that nothing is copied if nothing has changed. The tester's script and its control pass.

**Cost.** The freeze is longer by one `save` for each idle handler. With 50,000 idle sessions it [took 7.5 to 14.3 ms](../first-fixes-at-full-size.md), for 1.7 to 4.2, other fixes included. A handler that saves a reading of the clock is copied in every freeze.
