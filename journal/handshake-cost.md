# What a handshake costs the server

The aim is 130 µs of CPU for a whole visit, packets included, and TLS is its largest part.
`cargo bench -p moorline-core --bench handshake` times the server's calls in memory, with hot caches,
on one core of an AMD EPYC (family 26). Medians in µs, P-256 certificate, one ticket issued:

| | X25519 | resumed | X25519MLKEM768 | of which Initial keys |
|---|---|---|---|---|
| rustls's stock provider (d7952ff) | 79.3 | 66.6 | 97.7 | 2.5 |
| HKDF by the `hmac` and `sha2` crates, no packet keys inside rustls (cbc6a73) | 71.8 | 58.6 | 89.5 | 1.6 |
| No record keys or IVs inside rustls either (d7721bc) | 69.3 | 55.5 | 87.4 | 1.6 |

By the profile, about 48 of the remaining 69 µs are public-key arithmetic: 22 for the X25519 agreement,
8 for its key pair, and 17 for the signature. Random numbers are about 2. An Ed25519 certificate saves
8 µs, but not every phone's stack accepts one.

Not done: reusing an X25519 key pair would save 8 µs at the price of forward secrecy, and a
generator of our own would save 2 µs at the price of aws-lc's safety across `fork`.

## Two surprises

- **P-384 cost a round trip.** The benchmark's first run did not finish in two flights. A rustls server
  ranks P-384 above X25519, so it sent a HelloRetryRequest to a client without the hybrid that listed
  P-384 but had sent an X25519 share. Neither side offers that group now. P-384 certificates still work.
- **The first random number is slow.** aws-lc gathers jitter entropy on first use, about 30 ms in the
  profile. Building the TLS settings now draws one byte, so no worker pays for it.
