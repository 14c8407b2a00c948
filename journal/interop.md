# Interop: how the suite judges, and what it found

## The problem

Our two ends share every misreading of the RFCs, so only other stacks can show one. An interop test also passes too
easily: bytes arrive whether or not the Retry, the key update or the migration ever happened.

## Choices

| option | outcome |
|---|---|
| The public interop runner | Not tried. It needs Docker and ns-3, and the suite must run from one command in CI. |
| Evidence from our own metrics | Rejected. They are the bookkeeping under test, and `key_updates_total` cannot say who began. They serve only as a last check for panics and audit repairs. |
| Evidence from the relay's record, decrypted with the key log and aioquic's ciphers | Chosen. About 200 lines. One check serves all twelve pairings, and a failure leaves every frame as text. Each finding below was read from such a trace. |
| A flag in each peer for each case | Rejected for five commands on standard input. A case is then a short script in one language, and a peer knows nothing of cases. |
| 30% random loss in handshakes | Rejected for seven fixed patterns, since a random run can outlast a 10 s handshake timeout through nobody's fault. |

The peers were first run against quinn (`--subject quinn`): 226 of 240 cells passed, 13 met the listed limits, and in
one quinn's own server sent 4,800 bytes for 1,220 received. To see whether the checks can fail, 20 cases were then
played with their flag, impairment or command taken out. 19 failed. `ipv6` passed over IPv4, and got a real check.

## Faults of ours

- **The client ignored `disable_active_migration`.** After 2 s of silence it tried a new port. quic-go 0.29 forbids
  that and never answers there, so an outage that would have passed ended the connection. The 2 s black hole showed it
  in only one run of three, so `long-outage` (5 s) was added. It failed, and passes now that such a connection does not
  ask for a new socket. If another connection on the same `Client` asks, it stays on the old one.
- **A server could not prefer a cipher.** rustls needs AES-128-GCM in every list and followed the client's order, so
  ChaCha20 could not be reached with s2n-tls or BoringSSL clients. A server's own list now sets the order.

## Faults of the peers

The first three show against quinn too.

- **MsQuic's server** acknowledges half a ClientHello under the client's made-up ID, then sends the ServerHello under
  its own. A client must discard that (RFC 9000 7.2). A post-quantum ClientHello always has two halves, so losing one
  datagram is enough.
- **quiche's server** stalls if data was in flight when the client's address changed. Our automatic rebind walked into
  this after any outage of 2 s, so it then waited 8.5 s ([second reading](second-reading.md)), and now does not move in an
  outage at all ([conformance](conformance.md)).
- **quiche's server** sent 8,344 bytes for 2,400 before validation. The excess is about one padded Initial.
- **quic-go's server** can pass the same limit by part of a datagram (7,566 bytes for 2,400), depending on timing.
  So can **quinn's** (7,257 for 2,400).

## Wrong guesses

- The seven lossy handshakes first shared one client. All but the first resumed, with a ClientHello of one datagram,
  which hid MsQuic's fault. Each now has a new client.
- With about four runnable processes for each core, aioquic's transfers outlasted 25 s while still advancing, and one
  slow round trip stretched the three probe timeouts between key updates past the six rounds that were played. Those
  two bulk cases now wait 120 s but may not pause for 5 s, and key updates get up to 48 rounds. The cases with faults
  kept their 25 s.
