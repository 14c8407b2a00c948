# backend-10: `player_of` forgot a login at the close

**Found by** a model that built a studio's backend from the manual.

**How it showed.** A server that asked 5 ms after an upload had been delivered got `None`, for 20 of 20.

**Cause.** The question was a message to the handler, which drops its session at the close.

**Fix.** The handles and the handler share a cell, which the login or a restore fills. It is made only if the application's handler takes it, so a server of handlers pays nothing. It is offered through the `Turn`, since a listener gives a connection out before its handler is complete, and since a wrapper between the two passes that on.

**Test.** `a_connection_that_has_ended_still_has_its_player`. It failed on 0.3.0.

**Cost.** One allocation for each connection of a listener that serves rooms. `moorline-rooms` needs tokio 1.47.
