# handshake-5, operator-3: a reload takes a chain whose upper issuer has expired

**Found by** a model that tested handshakes, TLS and resets, and by one that tested the operator's tools.

**How it showed.** The gateway logged "reloaded", every new phone failed with CertificateExpired, and the expiry metric gave a year or more.

**Cause.** Only the leaf and its issuer were dated, so that an expired cross-signature could stay. But a server cannot tell a spare
certificate from one that its clients need.

| option | verdict |
|---|---|
| Warn | The phones are still shut out. |
| Refuse always | A spare that expires while a gateway runs would keep it from starting after a crash. |
| **Refuse where there is a chain to keep** | Chosen: a reload and a take-over. A start on a free address warns. |

**Fix.** `build` dates every certificate, and `expiry` is the earliest end. A certificate beside its renewal (same name, key and issuer)
needs only one of the two in date, which also stops the refusal of a renewal that is not valid yet. Such a start uses
`allow_invalid_upper_dates` (see `bug-turns-1-flag-keeps-gateway-down.md`).

**Tests.** The core's `tls/own_chain.rs`, whose first three failed before, and the program's `operations/chains.rs`.

**Cost.** An expired cross-signature must be taken out of the file before the next reload or deploy.
