# Session resumption

## The problem

A phone must be able to resume on any gateway, and after a restart, while gateways share only a keyring
and their clocks may be an hour apart. rustls's session store and its ticketer are local to a process.

## The design

A ticket is the config ID, the hour of issue and a 16-byte random salt, then the session under
AES-256-GCM. Its key is derived from the fleet's secret and those three fields.

| Option | Why not |
|---|---|
| A store of sessions | It is shared state, and is lost in a restart. |
| One key a period, with random nonces | 400 gateways at 500 handshakes a second seal 2^32 tickets, GCM's limit for random nonces, in six hours. A "current key" also needs a lock or a copy on each thread. |
| **One key a ticket** | Chosen. It is a few hash blocks and one key expansion, with nothing to rotate or race over. |

Only the last was built. A ticket is good for 24 hours after its hour of issue, and for an issuer whose clock
is up to two hours ahead. Tickets under a minting or an accepted secret open. Retiring a secret ends its
tickets at once, since a leak may be the reason, and the cost is one full handshake a phone.

Ticket keys are only as secret as the keyring: they are not erased by the hour. Every resumption does
a fresh key exchange and there is no 0-RTT, so a leaked keyring does not open recorded traffic. It does
let the thief pose as the server to a phone whose ticket was seen, and forge tickets, until the secret is
retired.

## What it saves

Server's µs, from `cargo bench -p moorline-core --bench handshake` (AMD EPYC family 26, P-256):

| | no ticket | full, with a ticket | resumed, with a new ticket |
|---|---|---|---|
| X25519 | 65.8 | 69.3 | 55.7 |
| X25519MLKEM768 | 83.2 | 87.3 | 73.4 |

A ticket costs 3.5 µs and saves 13.6, so it pays the server once a quarter of visits resume. The phone
gains more: no certificate to receive or verify. One ticket is sent, not rustls's two, since each
resumption brings the next.

## Traps

- **Each resumption brings a ticket with a new day**, so a client could go on for ever with a server whose certificate had
  expired. See `bug-handshake-6-resumes-past-expiry.md`.
- **A resumed session skips the client's certificate check.** With fleet-wide keys, a ticket from an
  open listener would have got its holder into one that requires certificates. Ticket keys are therefore
  bound to the trusted roots, or for a custom verifier to its root hints and whether it is mandatory.
  A chain of resumptions can also outlive a certificate, so with client certificates resumption is off
  until it is asked for.
- **A resuming rustls client reports its last connection's transport parameters** until the server's new
  ones arrive. The session gives a client the parameters only when the handshake is complete.
