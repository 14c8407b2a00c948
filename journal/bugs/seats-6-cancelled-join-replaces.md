# seats-6: a cancelled join threw the player's other device out

**Found by** a model that tested sessions in Rust.

**How it showed.** A phone joined and left with no signal, and the player entered on a tablet. When the signal returned, the tablet was replaced.

**Cause.** A leaving member joined, won its contest, and only then sent LEAVE.

**Fix.** A leaving member with no seat and no message ends as soon as it has no stream. One with messages still joins: a restarted app that joins, publishes and closes is always contested, and must be heard.

**Test.** The shared case "a join that was cancelled is not repeated". TypeScript was seen to fail it before.

**Cost.** If only the WELCOME was lost, the room hears `Left` after the grace. And a join that is left at once no longer brings the history. That broke `moorline room --history` with empty input, which now waits to enter.
