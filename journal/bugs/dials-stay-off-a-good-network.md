# A server's death in a handshake kept dials on the metered network for ten minutes

**Found by** a model that tested the clients and connectors, by reading.

**How it showed.** In a scripted test, a dial began on the cellular network although another connection had just returned to Wi-Fi.

**Cause.** A silence in the last round trip marks that kind of route as one that passes only handshakes. Only a confirmed handshake cleared the mark, and a route that is tried last gets none.

**Fix.** A move to the route clears it too, since its challenge was answered. Until one connection has returned, which takes 3 s, dials still begin on the other network: a dead server and such a firewall look alike.

**Test.** `a_server_that_fell_silent_in_a_handshake_does_not_keep_dials_off_wifi_once_that_has_carried_a_connection`, which failed without the fix.

**Cost.** None is known.
