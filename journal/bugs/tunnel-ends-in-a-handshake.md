# Open: a connection times out if its tunnel ends in the handshake

**The problem.** A new tunnel is a new address to the gateway, which keeps a handshake to the address that began it (RFC 9000 9). If the tunnel ends after the gateway's
answer has come, and before the client's Finished arrives, the connection times out, as it does when a NAT rebinds then. `an_answered_dial_outlasts_its_tunnel` is expected to fail.

**A wrong guess.** I first had an unanswered dial start afresh on a new tunnel. Its test passed 11 times of 11 without that, since the gateway takes the same Initial from
another address as another dial. The change is out, and the test stays.

**The cure.** The client cannot start afresh, since the application may have the connection and have written to it. The server would have to take a Handshake packet
from a new address, and validate that address afterwards.
