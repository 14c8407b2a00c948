# engine-1: a ferry's restart killed a C game

**Found by** a model that tested the C interface and game engines.

**How it showed.** 16 and 19 of 96 games died of SIGPIPE as they woke from a suspend. A second tester found it too, as specs-1: 19 of 24.

**Cause.** rustls writes by `write_vectored`, which is `writev` and has no MSG_NOSIGNAL. Rust, Python and Mono ignore the signal, so no test saw it.

**Fix.** Both ends give TLS a socket that has only plain writes, for which the standard library sets the flag. The ferry is the sibling, for a C host that embeds it. The host's signal settings stay its own.

**Test.** `a_write_to_a_tunnel_that_has_ended_raises_no_sigpipe`, which failed without the fix. The scripts now give 0 of 96 and 0 of 8. The ferry's side has no test of its own.

**Cost.** One system call for each TLS record that waits. Tunnels flush each record anyway. Not timed.
