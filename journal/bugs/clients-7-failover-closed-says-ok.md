# A dead server's connection ended as a clean close (clients-7)

**Found by** a model that tested the C interface.

**How it showed.** The first gateway was killed, and the game closed nothing. Its events were SILENT, CLOSED with status OK, and CONNECTED: 6 of 6.

**Cause.** The failover gave the silent connection up with the application's own `abort`, so nothing told the two apart.

**Fix.** It ends here as `TimedOut`, and the server still gets `replaced_code`. `moorline phones --failover` asks
`FailoverRef::is_replacing`. It first took any early timeout for a replacement, which was a looser check.

**Rejected.** A new error, `Replaced`: the list of errors is part of a take-over's records.

**Test.** `a_replaced_connection_has_timed_out_here_and_its_server_hears_code_zero`, scripted.

**Cost.** Such a connection has no closing period, so its close is sent once. It now counts as ended by a timeout in the metrics.
