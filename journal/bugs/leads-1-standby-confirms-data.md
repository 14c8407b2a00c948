# A failover's standby connection confirmed data, and was thrown away (leads-1, confirm-2)

**Found by** a model that followed earlier testers' leads, and by one that tested confirmations.

**How it showed.** Phones passed through a tunnel of 3 s and kept their first connection. The second server had been told "delivered" for
20 to 25 messages a run that no phone was given: 4 of 4. A server that followed its message with `close(7)` got `Ok` for both, and the
failover ignored the code and dialled on: 5 of 5.

**Cause.** A candidate is a whole connection. It acknowledged what it left unread while it waited to learn whether it was needed. Any end
in that time counted as a failed dial.

**Fix.** From its establishment until it is taken up, a candidate keeps stream data but does not acknowledge a packet that holds any,
or a datagram. The application still reads it at once if the candidate wins, and the server's repeat is then acknowledged. A server's close
of a candidate goes to `redials_after`, as for a connection in use. A silence that began in standby is no longer forgotten either.

| Option | Why not |
|---|---|
| Say so in the manual | No fix. |
| Give the candidate no credit | Initial credit is a transport parameter, and an empty stream's FIN needs none. |
| Hold back the Finished | A server may send before it, and each dismissed candidate would count as a failed handshake. |
| Hand the loser to the application | It would have two connections at once, and must read one that it was told nothing about. |

**Tests.** `a_candidate_that_is_dismissed_has_confirmed_nothing`, `a_last_message_to_a_candidate_is_read_and_the_code_after_it_is_obeyed`
and `a_server_that_aborts_a_candidate_with_a_code_ends_the_dialling`, scripted.

**Cost.** A server that sends to a candidate sees those packets as lost, and repeats them. Its confirmation comes up to a probe timeout
later, and its window may shrink. A model that tested the fixes measured it (clientfixes-4): 500 KB sent at once from 100 ms away took 1.31 s, where it took 0.86. [Those packets are now acknowledged at the take-up](clientfixes-4-standby-slows-first-data.md). Each received packet has one more test of the connection's side.
