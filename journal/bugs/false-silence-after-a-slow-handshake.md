# A false `on_silent` after a slow handshake

**Found by** a model that went through the leads on timeouts, at `20c7414`.

**How it showed.** An outage held a handshake up for over 4 s. The client was established, and was told at once that its server
was silent, although the server had just answered. A failover then dials another gateway for nothing.

**Cause.** A server counts as deaf when it has acknowledged nothing for `silence_threshold` plus 3 s. That clock starts at the first
Initial, and only an ACK of something new stops it. The flight that ends the handshake can be a repeat that acknowledges nothing, so
the clock was already past its bound when the rule began to apply.

**Fix.** The handshake's end stops the clock, since that flight is an answer. The Finished starts it again, so a server that goes deaf
just then is still reported. Raising the bound would only have moved the outage at which this shows.

**Test.** `a_handshake_that_an_outage_has_held_up_is_not_followed_by_a_silence` fails without the fix.
