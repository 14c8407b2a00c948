# sources-10: Handshake keys have no confidentiality limit

**Found by** a model that checked the code against its sources.

**How it showed.** A server that withheld HANDSHAKE_DONE and kept pinging had a client seal more than 2^23 packets under one key.

**Cause.** Only 1-RTT keys counted their packets (RFC 9001 6.6).

**Fix.** A connection ends with AEAD_LIMIT_REACHED once its Initial or Handshake packet numbers reach 65,536. The cipher's own limit would
serve too, but no handshake needs that many, and a test could not reach it. [One did](a-day-of-dialling.md), so it is now 2^22.

**Test.** `handshake_keys_seal_only_so_many_packets` in the core's `secrets/ration.rs`. It failed before.

**Cost.** One branch for each datagram that is built; not measured.
