# handshake-1: one stranger's chain stops a worker for 3 s

**Found by** a model that tested handshakes, TLS and resets. The first half of handshake-14 is the same at a client.

**How it showed.** A chain of nine issuers that share a name, behind 180 unrelated ones, held every connection of the worker for
3.1 to 3.7 s.

**Cause.** webpki tries every order of the issuers whose names fit, up to 200,000 steps, and parses the whole list at each.

| option | verdict |
|---|---|
| Verify on the pool | A stranger still buys 3 s of CPU a dial, and 32 such dials stop all accepting. |
| Give the verifier only six issuers | Six that share a name are still 1,956 steps, and an untidy chain that works would fail. |
| Wrap the built-in verifier | Leaves out the platform's and those of `from_rustls`, which search in the same way. |
| **Walk the names first, and refuse past 16 steps** | Chosen. Unrelated certificates cost no steps, and a three-level chain that was pasted twice takes 14. |

**Fix.** `tls/path_search.rs`. The session now gathers each message whole (`tls/messages.rs`), and screens a Certificate before rustls
reads it. A compressed one is unpacked for that (no test: the project's own builds have no compressor). A server refuses such a chain
of its own at `build`.

**Tests.** The core's `tls/costly_chains.rs`. The two refusals failed before.

**Cost.** One more parse of each certificate; not measured. A chain of more than 16 steps is refused even if it holds a good path.
