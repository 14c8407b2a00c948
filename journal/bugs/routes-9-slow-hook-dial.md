# routes-9: a phone with several routes could not wait for a slow certificate hook

**Found by** a model that tested the Rust client on changing networks.

**How it showed.** With hooks of 3 to 4 s every dial timed out.

**Cause.** An answered handshake was given up after 1 s with nothing heard, although nothing was owed: the probes' backoff passes 1 s.

**Fix.** Until the server's flight begins, and while none of its packets is missing, a stall counts from an unacknowledged packet.

**Test.** `a_dial_with_several_routes_waits_for_a_server_whose_hook_is_slow`, which failed without the fix. The finder's script passed in one run, as did its control: all 3 dials connected in 3.5 s.

**Cost.** A dial stays with a server that acknowledges but whose hook hangs, even if the name has another. A failover still moves on after `dial_timeout`. It was not timed.
