# halts-3: stops that became needless in an outage ended the healed connection with NO_VIABLE_PATH

**Found by** a model that tested the fixes to stopped streams. A regression from `ffc5b99`, the fix of [stops-3](stops-3-endings-on-a-narrow-path.md).

**How it showed.** With an idle timeout of 15 s, a client stopped 20 streams in an outage of 12.5 s, and the server reset them. The path healed and
carried ticks for 18 s. Then the client failed with "only small packets arrive", in 8 runs of 8.

**Cause.** Lost stops began the watch on endings, which only the ACK of an ending or of a full packet ended. The resets made the stops needless, so none
was sent again. The watch lapsed 20 s after the last loss, but the verdict came 30 s after the first.

**Fix.** The watch names one ending, and holds only while that one is still needed. The loss of a needless FIN, reset or stop does not count.
If other endings are still being lost, the next loss began a new watch, which was [watches-9](watches-9-resets-put-off-the-verdict.md). A shorter lapse, not tried, would only have moved the length of outage that shows it.

**Test.** `stops_that_became_needless_in_an_outage_…`, in `moorline-core/tests/faults/given_up/many_stops.rs`, fails without it.
A first version passed without the fix: its server sent ticks throughout the outage, and the stops were sent again after it, so the resets seem not to have arrived.
The finder's script, on real clocks, was not run again.

**Cost.** A lookup of the stream for each lost ending; not measured. On a path that is too narrow, the error comes later if the watched ending becomes needless.
