# A quinn phone got two key updates ahead, and was never heard again

**Found by** [the test of moves](../moves-tested.md#what-did-not): after a pause of 1 s, up to 18 quinn phones in a run timed out.
It took `force_key_update` and the gateway's own updates together.

**Cause,** from quinn-proto 0.11's source. The gateway updates, and quinn follows. Its packets are then lost, as at a paused gateway's full socket.
After three PTOs it drops its old keys, and that is all that it asks before another update, where RFC 9001 6.1 asks for an ACK.
Its packets now have the phase bit of the keys that the gateway still reads with. None ever opens.

| Option | Outcome |
|---|---|
| Ask for an ACK with each update | Done after [the audit](../audit.md). It does not help if the answers are lost. |
| Never update unasked | A peer that cannot follow would be found only at the cipher's limit. |
| After a failure, try the other keys on the next packet | No copy is needed, but a forger could then spoil good packets. |
| **While the peer has not followed, try a copy with the keys after the next** | Chosen. |

The audit had refused the last for doubling a forgery's cost. That lasts only from our update to the peer's answer, usually a round trip.
Every packet then pays a derivation and a second decryption, whatever its phase bit, and a forgery counts twice towards the cipher's limit.
quinn can get no further ahead, since a third update needs a packet of ours in the second's keys.

**Test.** `a_peer_that_follows_unheard_and_updates_again_is_understood`. The run with real quinn phones was not repeated.
