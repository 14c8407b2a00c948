# relays-7: a member from an earlier copy reset the live stream

**Found by** a model that tested the take-over fixes, as a lead. It was shown in a script only.

**How it showed.** A service kept the members from `restore` outside their handlers. When it dropped the one from a connection's earlier copy, the phone's stream was reset. While it kept that,
the group counted the stream twice. The manual asks that `restore` have no outside effect, but a map that is overwritten looks harmless.

**Cause.** A successor restores a connection again whenever it has changed, under the same key. The earlier member still named that key and stream.

**Fix.** When the import discards a copy, its members become nobody's. They get nothing, end nothing, and can still publish.

**Tests.** Both in `earlier_copies.rs` failed without the fix.

**Cost.** One look for seats for each connection that is copied again. Not timed.
