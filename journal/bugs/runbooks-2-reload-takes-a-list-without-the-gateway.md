# A reload took a list that the next start refused

**Found by** a model that played the operator's runbooks. The gateway could not restart after a crash.

**Cause.** Only the server's start checked that a cluster's list has the gateway.

**Fix.** The program checks whenever it reads the list.

**Test.** `a_reload_refuses_a_list_that_lacks_the_gateway_as_a_start_would`. The script passes.

**Cost.** None.
