# dials-1: a late AAAA record cost a connection IPv6 for good

**Found by** a model that tested the clients and connectors. [specs-6](specs-6-unanswered-aaaa.md)'s fix caused it.

**How it showed.** The record came after the handshake over IPv4. When only IPv6 worked later, 4 of 4 connections timed out.

**Cause.** An answer was dropped once the handshake was over.

**Fix.** An established connection takes the other IP version's addresses from any late answer, also from another network's. Those of its own version may be other servers, and are left out as before.

**Test.** `an_address_that_comes_after_the_handshake_is_tried_when_the_other_ip_version_fails` failed without it. The finder's script and its control passed one run each: 0 of 4 timed out.

**Cost.** None.
