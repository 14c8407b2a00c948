# A gateway whose machine lacked its shared address adopted phones

**Found by** a model that tested the operator's procedures.

**How it showed.** It took up to 110 of 200, and all timed out. A model that ran the manual's procedures found the same for IPv6 phones and a gateway that listens on `0.0.0.0` (`runbooks-1`).

**Cause.** The list of shared addresses was believed.

**Fix.** A gateway checks that it can bind and route from each address, and that its socket has that family. With none it [grants](../places-are-granted.md) nothing, and otherwise it refuses the records of those that it lacks. It logs which.

**Test.** `no_connection_moves_to_a_machine_that_lacks_its_shared_address` and `a_server_has_only_its_machines_addresses_of_its_own_family`.

**Its script** had no adoption there, and lost 0 of 200. That of `runbooks-1` lost 0 of 60.

**Cost.** Five system calls for each address, at most ten times a second while moves are asked for. Not timed.
