# ledgers-3: answers to abandoned handshakes stall established streams

**Found by** a model that tested the core and the cluster under load. **It is open.**

**How it shows.** 3,000 a second, with a 3 KB certificate, drew 200 Mbit/s on a link of 100. Echoes waited 21 to 27 s.

**Cause**, not confirmed by a patch. Admission counts time, places and memory, but not bytes. Only established connections back off when the device drops.

**An untried cure.** Keep the handshake socket's buffer under a device's queue, and refuse newcomers while it is blocked. `send_answers` must not spill into the other socket.

**Test.** `testbed/known/cases/run ledgers-3`.
