# rollouts-1: a build without `Rooms` took the rooms' saved state for its own

**Found by** a model that tested deploys. After a roll-back, a handler answered 248 in place of 17, and nobody had an error.

**Cause.** `Rooms` saves a session ahead of the application's bytes. A successor without it gave all of them to the application's `restore`.

**Fix.** The one function through which every handler is restored drops the handler if its state began with the rooms' five bytes and the rooms did not read it. The connection then stays behind, or its move is refused.

A flag in the record was the tester's cure. It would miss a predecessor of 0.3.0, which sets none, and a move's record has no flags.

The first cure asked the service whether it was the rooms'. A model that read it saw that an application may put a service of its own in front, which could not know to pass that question on.

**Still so.** A successor of 0.3.0 without `Rooms` has the bug, whoever it replaces.

**Test.** `a_server_without_rooms_is_not_given_a_sessions_state_as_its_own`. It was not run without the fix. The tester's script and its control pass.

**Cost.** An application's own state that begins with `f7 72 6f 6d 01` passes only between servers with `Rooms`. Its peer is told otherwise.
