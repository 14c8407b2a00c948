# Rule 4: a reset token is a function of its connection ID alone

Harbor's fear is a token minted under one key and rebuilt, after a restart, under another. The phone
then ignores the reset and waits out its idle timeout. Any "current key" that a rotation replaces is
something to race over, so there is none: `FleetKeys` is immutable, and the ID names every input to
its token. The code is in `crates/moorline-core/src/keys/fleet/`.

## IDs and tokens

    block      = gateway(16) | epoch(16) | slot(24) | tag(40) | counter(32)
    id         = config(3) | length(5) | AES(id_key, block)
    epoch_key  = AES(reset_key, epoch)
    token      = AES(epoch_key, block)

| Key | Derived by HMAC-SHA256 from | So that |
|---|---|---|
| `id_key` | secret, config ID | any numbered gateway reads the owner from an ID |
| `reset_key` | secret, config ID, gateway number | no two gateways compute each other's tokens (RFC 9000 21.11) |

An unnumbered gateway mixes its host name, address and port into both.

The ID is QUIC-LB's single-pass form, with a 2-byte server ID and a 14-byte nonce. That is the only
form implemented, and it passes the draft's single-pass vector. The four-pass form would allow a
shorter ID, but we need all 16 bytes, and it costs three or four AES blocks a packet instead of one.

**Why the token is sound.** The two AES calls are the cascade construction of a pseudorandom function
over the fixed-length input (epoch, block): the first gives each epoch an independent key, and the
second is a pseudorandom permutation under it. The first byte selects `reset_key` and must match
exactly, and the block and the rest of the ID determine each other, so the token covers all 17 bytes.
Being a permutation, it never gives two IDs of one epoch the same token (RFC 9000 10.3.2).

**What rotation does not buy.** Whoever holds the secret can derive every epoch's key. Only a new
secret in the keyring recovers from its loss.

**IDs are not authenticated.** Any block decrypts to something. A made-up ID bears a given gateway's
number one time in 65,536, and then draws a reset whose token belongs to no connection. To name a live
connection it must also hit the slot and its 40-bit tag.

## Options measured

Nanoseconds a call on one AMD EPYC core with AES and SHA instructions, release profile, warm caches,
the median of 9 loops of 100,000 calls.

| | `aes` crate (kept) | aws-lc-rs (b5be685) |
|---|---|---|
| decode an ID (every packet) | 6 | 13 |
| decode an ID and rebuild its token | 71 | 142 |
| mint, 1 partition | 101 | 148 |
| mint, 4 partitions | 190 | 242 |
| mint, 8 partitions | 300 | 353 |
| mint, 32 partitions | 960 | 1,019 |

The guess was that a call into aws-lc for one block would be too slow. It is twice as slow, but that is
7 ns on a packet whose system calls take thousands, so it was built to spare the library the `aes`
crate and the seven that it brings. Header protection then came to need `aes` too, which left nothing
to spare, and the faster one stayed.

The same two-level token from HMAC-SHA256 takes 451 ns, before decoding. A cache of epoch keys could
save the key expansion, but it would be shared mutable state, which is what the rule forbids, and
50,000 resets after a restart cost only 4 ms without it.

Minting tries counter values until the steering hash names the owner: about 28 ns for each partition.
A handshake's four IDs take 1.2 µs with 8 partitions.

A test pins one ID and token to bytes computed with Python and OpenSSL. If a release changed the
derivation, it could not reset the connections of the release that it replaces.

## The keyring

A secret dropped from the keyring is kept as retired until its config ID is taken again, because live
IDs may use it. A reload that changes the bytes of a minting or accepted config ID is refused: every
live ID under it would decode to noise. A retired secret still decodes IDs, rebuilds their tokens,
opens envelopes and finishes Retries, but its NEW_TOKEN tokens no longer validate an address.

## The other keys from the same secret

| | Construction | ns | Why |
|---|---|---|---|
| Retry and NEW_TOKEN tokens | AES-128-GCM-SIV, random nonce | 190 to seal, 208 to check | At 20,000 handshakes a second a fleet passes plain GCM's 2^32 random nonces in 2.5 days. |
| Forwarding envelopes | HMAC-SHA256, cut to 8 bytes | 222 for 100 bytes, 897 for 1,200 | The packet is already encrypted. With 19 bytes added, a 1,452-byte IPv4 datagram still crosses a 1,500-byte link. |

Neither is single-use, since that would need state. A token's replay is limited by its address and
lifetime, and a replayed envelope holds a duplicate packet.

The envelope fuzz target "forged" an envelope within 53,000 runs. Its MAC was genuine, and it came
whole from libFuzzer's dictionary, which is filled from the operands of comparisons: the target had
sealed it in an earlier run. Made-up input now goes to a gateway whose secret never seals anything.
After that, ten minutes on one core each found nothing: 167 million runs for headers, 48 for frames,
245 for transport parameters, 256 for tokens and 370 for envelopes.

## The connection's side

An ID and its token are minted as one value, and kept only until the frame is acknowledged. After that a sequence
number is enough, because the ID names its own connection and the token can be rebuilt from it. The epoch is the
clock's reading divided by the period, so no partition holds or publishes a current key. The auditor's visit notices
that a connection's IDs are of an old epoch, which spreads a rotation over 10 s with no timer of its own.

One function gives a token away, and it asks the directory at that moment. A closing connection keeps its slot, so it
is never answered with a reset. To recognise a peer's reset, which steers at random, the endpoint keeps a keyed hash of
each token in use, and passes a match to that connection's queue for the constant-time comparison.
