# A connection that fell back to TCP went back to UDP on a new route

**The problem.** A carrier knew that a route was on TCP, but `migrate` to another source address and `move_to` another worker both give a route that it has never seen.
Only a client with `udp(false)` followed. Any other sent by UDP, which was blocked, until its idle timeout.
`a_connection_that_fell_back_stays_on_tcp_when_it_changes_its_address_or_worker` failed after 30 s.

**The fix.** The workers' shared list now has the servers that some route reaches by TCP, and every new route consults it. A route that is in use by UDP stays so.
The list used to point only at a server's latest dial, so that dial's end would have unlisted the server for the older ones. Now each route on TCP keeps it listed.

**Other options.** A flag in the connection would be exact, but transmits name only their route. Racing again at each migration would cost a tunnel's set-up plus 250 ms.
The price of the list: a connection on UDP that migrates, while another of the same client and server is on TCP, goes to TCP too.
