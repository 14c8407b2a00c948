# peaks-4: sessions took a busy gateway for a dead one (partly fixed)

**Found by** a model that pushed gateways to their limits.

**How it showed.** In a surge each phone had a false alarm about once a second, and each began a dial.

**Cause.** The pulse waited 400 ms, and an overloaded worker's rounds take longer.

**Fix.** A false alarm doubles that wait, and a lone process that answers a dial keeps its old connection for 2 s more. [The design](../leaving-a-gateway.md) has the options and the cost.

**Test.** `a_busy_gateways_phones_keep_their_connections_and_soon_stop_dialling` in the simulator's `resume/tests/redials.rs`, seen to fail before.

**What is left.** The tester's script still fails, in one run on a busy machine: 66 of 3,999 connections ended, a room waited 11.7 s, and there were 69,000 refusals. Its control passes.
This was not traced. The transport's own silence of a second still begins a dial. The next thing to try is to put a dial off for seconds after a refusal for overload, which a tunnel never brings.
