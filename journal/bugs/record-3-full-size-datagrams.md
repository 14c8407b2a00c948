# record-3: the gateway never echoed full-size datagrams

**Found by.** A model that checked a record of requests.

**How it showed.** A phone that had uploaded 20 KB sent 200 datagrams of 1,428 bytes, and none came back.

**Cause.** An end searches for its path's MTU only after it has sent eight nearly full packets. The gateway's echoes were refused
as too large, so it never sent one.

**Fix.** A datagram that arrives, and is larger than this end could send, starts the search. Those that come within the probe's
round trip are still dropped, and counted.

**Rejected, and wrong guesses.** Starting it at a refused send would miss the async handles, which refuse without asking the
worker. Probing on every connection would cost each quiet phone a full packet. A server that relays one phone's datagrams to
another that sends none that large is still limited to 1,156 bytes.

**Test.** `an_end_that_is_sent_full_size_datagrams_can_soon_send_them_back` in `moorline-core/tests/faults/game_state.rs`.

**Cost.** One comparison for each datagram that arrives; not measured.
