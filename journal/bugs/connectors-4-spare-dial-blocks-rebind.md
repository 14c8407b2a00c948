# A failover's spare dial made a rebind fail (connectors-4)

**Found by** a model that tested the clients and connectors, from another's lead.

**How it showed.** At SILENT a game passed a socket on its new network, which had only IPv4. That was refused for an IPv6 gateway to which
the failover was about to dial, and the connection stayed on the dead network: 5 of 5.

**Cause.** Every dial counted as an open connection whose server the new socket must reach.

**Fix.** A failover's connection counts from when it is taken up. A dial that the new socket cannot carry fails, and the next is tried.

**Test.** `only_the_connection_in_use_restricts_a_rebind`, scripted.

**Cost.** None known.
