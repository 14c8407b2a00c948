# offers-3: phones that close in their first round trip still make a roll-back fail (open)

**Found by** a model that tested the fix of [adapters-7](adapters-7-closing-phones-block-a-roll-back.md).

**How it showed.** 100 phones a second, at a round trip of 120 ms, sent a few records, aborted and left. The server stopped about half of those streams.
14 of 16 roll-backs to `ddf82da` failed after six freezes. If the phones first waited 400 ms, all 24 passed. Nothing was lost.

**Cause.** Until HANDSHAKE_DONE a client sends its close in a Handshake packet too, which comes first in the datagram (RFC 9000 10.2.3). The freeze looks for answers with
`Partition::short_packet`, which takes only datagrams that begin with a short header. A graceful close waits for the confirmation, and is seen.

**Fix.** None, since it was found after the last change to the product. `short_packet` would have to skip long-header packets by their lengths, and decode the ID of the 1-RTT packet behind them.
With three lines that do so the test below passed, as did the other scripted roll-backs. They were not run against `ddf82da`.

**Test.** `a_roll_back_passes_beside_a_phone_that_closes_in_its_first_round_trip` is expected to fail. `…_that_closes_just_after_its_handshake` is the same scene with a phone
that waits for the confirmation, and passes.

**Cost** of that fix. A few lines, which run only in a freeze for version 1, and no change to any record. It lets more roll-backs commit, so it needs another check against the real `ddf82da` that nothing discarded is confirmed.
