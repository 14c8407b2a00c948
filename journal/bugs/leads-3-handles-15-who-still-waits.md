# A cancelled send waited for ever, and a polling one never did (leads-3, handles-15)

**Found by** a model that followed up other testers' leads, and by one that tested the async handles.

**How it showed.** After a send to a peer that did not read had timed out, the connection never idled out, a drain ran to its deadline, and `blocked()` named
stream credit. For a `try_send` loop without credit, `blocked()` said that nothing held it back.

**Cause.** Only admission ended a wait, and `try_send` began none.

**Fix.** A `try_send` that is cut short joins the line. While a connection with writers lacks credit, each writer that waits is woken every 1.1 s, and no
longer counts as waiting unless it has asked again by the next time.

**Rejected.** A guard in each future that says when it is dropped. It is exact, but cannot see a cancelled `AsyncWrite::write_all` or a loop that has stopped.

**Tests.** `moorline-core/tests/streams/abandoned_waits.rs`. Two of its three failed before, and the third guards the writer that goes on waiting.

**Cost.** A wait outlasts its caller by up to 2.2 s. A writer without credit is woken in vain every 1.1 s, which in C is a WRITABLE event.
