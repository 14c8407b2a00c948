# tunnels-2, tunnels-3: a page at its stream limit took its gateway for dead

**Found by** a model that tested browsers, ferries and the C library.

**How it showed.** Slow requests ran for ever, and 126 raw streams failed.

**Cause.** A probe that got no stream counted as unanswered.

**Fix.** A probe or a JOIN that has not left is owed no answer.

**Test.** "a page whose application has every stream keeps its gateway", seen to fail before.

**Cost.** Such a page finds a dead gateway only by the browser's own timeout.
