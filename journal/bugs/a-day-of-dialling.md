# A dial that was allowed a day ended after 18 hours with AEAD_LIMIT_REACHED

**Found by** seed 8100198360, as `P4 good handshake`.

**Cause.** [The limit on handshake keys](sources-10-handshake-key-limit.md) was 65,536 packets, on the belief that no handshake needs as many. A dial that races two ports on a dead path sends one a second.

**Fix.** The limit is 2^22, which is half of AES-GCM's own (RFC 9001 6.6). `lower_key_limits` now lowers it too, so that its test can still reach it.

**Test.** The seed is in `failed_seeds.txt`.
