# A connection timed out if its tunnel ends in the handshake

**The problem.** A new tunnel is a new address to the gateway, which keeps a handshake to the address that began it (RFC 9000 9). If the tunnel ends after the gateway's
answer has come, and before the client's Finished arrives, the connection times out, as it does when a NAT rebinds then. `an_answered_dial_outlasts_its_tunnel` showed it.

**A wrong guess.** I first had an unanswered dial start afresh on a new tunnel. Its test passed 11 times of 11 without that, since the gateway takes the same Initial from
another address as another dial. The change is out, and the test stays.

**The cure.** The client cannot start afresh, since the application may have the connection and have written to it. So the server now takes any packet but an Initial
from a new address: only the client that read its first flight has those keys. Its path holds still until the handshake is confirmed, and the client's next packet is then an ordinary rebinding.
`a_handshake_finishes_although_the_clients_address_changes_before_its_finished` shows the same for a NAT.
