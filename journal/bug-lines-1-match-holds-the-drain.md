# A match with large messages holds a drain until its deadline (lines-1, open)

**Found by** a model that tested the clients and the gateway's drain. Both parts are the price of two fixes.

| The phone | The gateway exits after | At ddf82da |
|---|---|---|
| Gets ticks of 1,300 bytes, or sends inputs of 1,150 | 24.8 s, its deadline | 1.0 s |
| Sends inputs of 400 bytes, which 5% loss bunches | 8.4 s | 1.1 s |
| Runs ddf82da, or has vanished, and so does not answer the close | 10.0 s | 0.4 s |

**Cause.** [A piece that is larger than a message counts as a transfer](bug-handles-3-drain-cuts-transfers.md), and [a close is repeated until it is
answered](bug-K10-missed-drain-close.md).

**Why both stay.** Nothing is lost, and each cure brings back a cut transfer or a wrong code. None was built.

| Option | Why not |
|---|---|
| A larger piece, such as two packets | It only moves the line, and cuts the transfers below it. |
| Two full frames close together | An upload over a slow link brings them one at a time. |
| Repeat at length only for phones of this release | quinn's phones answer too, and would get a reset again after three lost copies. |

**Tests.** In `moorline-core/tests/faults/drained_transfers.rs`, `ticks_that_are_larger_than_a_packet_…` is expected to fail, and
`a_phone_that_never_answers_its_close_…` bounds the wait.
