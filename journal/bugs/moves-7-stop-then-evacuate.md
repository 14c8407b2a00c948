# After `Listener::stop`, an evacuation moved nobody

**Found by** a model that tested moves between gateways from outside.

**How it showed.** 0 of 100 parked phones moved, and all were drained.

**Cause.** A refused connection must be accepted again, and `accept` ends at a stop. So nothing was let go.

**Fix.** An evacuation lets them go, and their tasks hear of it only with the answer. After a refusal the connection is closed, and those tasks resume as for any ended connection, so their states are not lost. Keeping `accept` open would not do: the application has left its loop.

A sibling was found by reading: another worker could read the answer, and open the tasks' gate, before they had been told `Moved`. The departing worker now shares the seal.

**Test.** `an_evacuation_after_a_stop_moves_a_connection_or_leaves_its_state_to_its_task`, which failed before.

**Its script** moved 100 of 100 in 1 s.

**Cost.** After a stop a connection has only one try. Not timed.
