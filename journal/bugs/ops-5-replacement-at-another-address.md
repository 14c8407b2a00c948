# A replacement's packets were forwarded to the old machine

**Found by** a model that tested the operator's procedures. Quiet phones timed out after a rehash.

**Cause.** Forwarding preferred the list's address, and links the roll's.

**Fix.** Both use the roll's. As a judge, the replacement still counts only for those whose list has its address, so that no two judges share a
number.

**Test.** `packets_are_forwarded_to_a_replacement_at_another_address_before_the_reloads`. The script passes.

**Cost.** A lock for each forwarded packet in a cluster. Not timed.
