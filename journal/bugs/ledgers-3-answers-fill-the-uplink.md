# ledgers-3: answers to abandoned handshakes stalled established streams

**Found by** a model that tested the core and the cluster under load.

**How it showed.** 3,000 a second, with a 3 KB certificate, drew 216 Mbit/s on a link of 100. Echoes waited 21 to 27 s.

**Cause.** Admission counted time, places and memory, but not bytes. Only established connections backed off when the link dropped packets.

**Fix.** [Handshakes have a ration of bytes](../handshakes-on-a-full-uplink.md) while established connections lose packets and many handshakes stay unfinished.

**Test.** `answers_to_abandoned_handshakes_stall_no_stream` in `tests/load/uplink.rs`. Before, a stream stalled for 11.8 s. The two beside it check that neither sign alone has anybody refused.
In the tester's script (`testbed/known/cases/ledgers/` in 431f07fe) echoes now wait 0.5 s, and 0.1 s in its control.

**What is left.** The first second of a flood is not rationed. Behind a queue of 1.2 s, on 10 Mbit/s, a download waited 3.4 s.

**Cost.** During such a flood honest newcomers are refused with the rest, if the flood answers Retry. The ration takes some 10 s to grow back. One addition for each ACK, not measured.
