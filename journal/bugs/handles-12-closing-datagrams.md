# A closing end dropped datagrams uncounted (handles-12)

**Found by** a model that tested the async handles.

**How it showed.** Twenty datagrams to a peer whose close was still delivering were `Acknowledged`, and neither read nor counted.

**Cause.** The close skipped the frame, and the manual said that its packet was not acknowledged.

**Fix.** They count as `unread`, like any that arrive and are not read. `Acknowledged` speaks for the peer's transport only.

**Rejected.** Refusing their packets would fill the peer's window, so that it could not send the credit that the close waits for.

**Test.** `datagrams_that_a_closing_end_drops_are_counted` in `moorline-core/tests/faults/own_close/last_packet.rs`. **Cost.** None.
