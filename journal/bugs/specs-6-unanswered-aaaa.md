# specs-6: a dial failed because AAAA was never answered

**Found by** a model that tested the product against its specifications.

**How it showed.** 12 of 12 first dials failed after 10 s, although the A record had come at once.

**Cause.** One `getaddrinfo` asked for both families.

**Fix.** If that takes 250 ms, IPv4 is asked for alone too, and joins the race when it comes. One call for each family from the start was rejected: for a name that the hosts file gives only IPv4, the other call would ask DNS.

**Test.** `a_dial_begins_with_ipv4_while_ipv6_is_unanswered`, which failed with the fix turned off by its constant. The finder's script passed in one run, as did its control: all 4 dials connected within 0.3 s.

**Cost.** A second thread while a look-up runs. Windows still waits for both families. It was not timed.
