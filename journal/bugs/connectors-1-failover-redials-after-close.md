# A failover dialled again after the application's close (connectors-1, clientfixes-5)

**Found by** a model that tested the clients and connectors.

**How it showed.** A player said goodbye and closed. The server's own close, or a reset, came first, and the player was put back into the match: 10 of 10.

**Cause.** The failover judged by the final error alone, and a graceful close that is overtaken does not end as `Closed`.

**Fix.** It notes that the application has begun a close, and then judges the end as that close. A close that reaches the worker only after the
connection has ended is one of a dead connection, as in the guide's loop, and does not end the failover.

A model that tested this fix showed that a C game, which learns of an end only when it polls, was still joined again (clientfixes-5). So
`moorline_connection_close` itself ends the failover, unless the connection's last events have begun.

**Test.** `a_close_ends_it_even_if_the_servers_close_or_a_reset_overtakes_that`, scripted, and
`a_close_ends_the_failover_even_if_the_connection_has_ended_since_the_last_poll` in `moorline-ffi`.

**Cost.** None known.
