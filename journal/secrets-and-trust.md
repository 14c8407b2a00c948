# Secrets, tickets and the TLS pool

Seven faults of c359ef6 in `keys/` and `tls/`. The tests are in the core's `tests/secrets` and `tests/tls`.

## Retiring a secret

One visit of the auditor both sent a connection its new IDs and closed it if the grace was over: 68 of 100 healthy connections
were closed with a 5 s grace. And nothing ever dropped the secret, so two rolls later it still forged Retry tokens and envelopes.

| Option | |
|---|---|
| A deadline in each connection | Exact, but 8 bytes and a timer for every phone, and it does not say when the secret may go. |
| Lengthen the grace by a sweep's period | Ties a security bound to an unrelated setting. |
| **A pass of its own** | Chosen. Each partition reissues 8 connections a millisecond, waits the grace, and closes holdouts. The last partition to finish has the endpoint forget the secret. |

The pass reissues everyone, even those who left the secret at the `switch`, because a connection does not remember which
secret its spare IDs are under. That is one more packet a phone for each roll.

A retired secret stays in the file until the next `add`, so any SIGHUP would have brought it back. A reload therefore never
takes on a retired secret that it does not hold. A start does, since it owes resets under it, and the grace runs from there.

The `aes` crate can zero its keys, but only as a feature of the whole crate, which would also zero the schedule that header
protection makes for every packet. The two long-lived keys are overwritten by hand. Copies that moves leave on a stack are not.

## A slow hook

With a hook that serves 64 calls a second, 100 dials a second completed 21 a second over the second quarter of a minute, and
falling. Each handshake went through one FIFO three times: for each half of a post-quantum ClientHello, and for its Finished.

- Only a whole message that can reach a hook goes to the pool now. With a resolver alone that is one job.
- A handshake that has begun goes first and is never refused. A dead connection's job is skipped.
- The queue is in the core, which has no clock on the pool's threads. It takes the pool's pace from the oldest job: that job has
  waited so long behind so many. Newcomers beyond a quarter of the handshake's deadline at that pace are refused.

| Virtual time, 64 calls a second | resolver | verifier |
|---|---|---|
| 100 dials a second: completed a second | 64 | 66 |
| 500 dials a second | 64 | 74 (a short run, which catches a backlog draining) |
| A burst of 100, and of 1,000: completed | 100, 197 | |

Nobody timed out, and nobody was refused once established. A fixed bound would be wrong for one hook or another: the old
1,024 is 16 s of this one, and 30 ms of a quick one. The first version gave the pool anonymous "run the next job" calls. A job that a
test held back then starved the newest one instead of itself, so each call now runs the urgent jobs and then its own.

## Tickets and verifiers

Tickets were bound to a custom verifier's root hints, which is all that can be seen of it, so two verifiers that differed in
anything else shared tickets. Asking users to name their policy would be an option in place of a fix, and would void the tickets of a
rolling upgrade. A resumed client's chain is now verified again, which also ends resumption past expiry or revocation. Falling
back to a full handshake would be kinder than failing, but rustls shows the chain only after it has accepted the ticket.

## Only what rustls documents

The key schedule knew rustls's unused keys by a label's place in a private list, and returned zeros for them. It now derives
whatever it is asked. Secrets came back through a thread-local, which assumed that rustls logs on the caller's thread. We meant to
test that at start-up, but a copy of the settings for each session, with a key log of its own, needs no assumption.

The exporter's secret is 48 more bytes for every connection. They fit in the same 384-byte allocation, after the previous
key lost its `Option` and the count of forgeries moved out.

## Two providers in one program

rustls panics when it must choose a provider and both features are on, and Cargo shares features across a program.

| Option | |
|---|---|
| Install a default provider | The program may need one before it first calls us. |
| Features of ours that choose | The default would still break one half of programs. |
| **Turn on neither** | Chosen. Three key exchanges and a key loader on aws-lc-rs are 300 lines, tested against rustls's own. |

The price is that `moorline::rustls::crypto::aws_lc_rs` exists only if the program asks for it.

## A server's own chain

A server does not know its clients' roots, so it cannot verify its chain. It checks what needs none: that every certificate parses,
that each one named as an issuer did sign, and the dates. At first only the leaf and its issuer were dated, as cross-signatures are
often expired on purpose. That let a bad chain replace a good one: see `bug-handshake-5-operator-3-expired-upper-issuer.md`.
