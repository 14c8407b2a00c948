# A drain's close can be missed (K10, narrowed and open)

**Found by** a model that audited real gateways.

**How it shows.** A phone gets a reset or a timeout in place of the drain's code.

**Cause.** QUIC repeats a close only in answer to a packet. A quiet phone sends none until the closing period is over, and at the drain's deadline there is
no such period.

**The attempt.** A drain's close is now sent three times, a probe timeout apart, or together if the deadline comes first. One lost datagram used to be enough.

**What stays.** A close is never acknowledged, so no number of copies is sure. A phone that has changed port, and is not heard within the closing period, gets
none of them. A longer period would make every drain that much longer, and was not built.

**Tests.** In `moorline-core/tests/faults/own_close/last_packet.rs` two lost copies are survived, and three are expected to fail.

**Cost.** Two more small packets for each connection of a drain.
