# A failover dialled again after the application's close (connectors-1)

**Found by** a model that tested the clients and connectors.

**How it showed.** A player said goodbye and closed. The server's own close, or a reset, came first, and the player was put back into the match: 10 of 10.

**Cause.** The failover judged by the final error alone, and a graceful close that is overtaken does not end as `Closed`.

**Fix.** It notes that the application has begun a close, and then judges the end as that close. A close that reaches the worker only after the
connection has ended is one of a dead connection, as in the guide's loop, and does not end the failover.

**Test.** `a_close_ends_it_even_if_the_servers_close_or_a_reset_overtakes_that`, scripted.

**Cost.** None known.
