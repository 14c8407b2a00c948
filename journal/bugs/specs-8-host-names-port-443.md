# specs-8: a tunnel's `Host` named the default port

**Found by** a model that tested the product against its specifications.

**How it showed.** HAProxy's usual rule for the name gave 503 to 12 of 12 dials.

**Cause.** The URL always had the port, against RFC 6455 4.1.

**Fix.** Port 443 is left out.

**Test.** `a_tunnel_names_its_port_unless_that_is_the_default`. It failed without the fix, and the tester's script now passes.

**Cost.** A proxy's rule that was written for `name:443` must allow the bare name too.
