# specs-7: a connection knew only one address of the other IP version

**Found by** a model that tested the product against its specifications.

**How it showed.** IPv6 failed, the name's first A record was down, and 12 of 12 phones timed out.

**Cause.** Only the first was kept after the race.

**Fix.** All are kept until one has proved to be the server's. Those that answer probes are challenged in turn.

**Test.** `a_connection_finds_its_server_among_the_addresses_of_the_other_ip_version`, which failed without the fix. The finder's script passed in one run, as did its control: 0 of 4 were lost.

**Cost.** A search probes more routes. Each living server that is challenged takes an ID (RFC 9000 9.5), and the last is kept back, so only three are tried. It was not timed.
