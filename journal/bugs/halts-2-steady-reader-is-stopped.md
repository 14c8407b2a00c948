# halts-2: another stack that reads slowly is taken for one that does not read

**Found by** a model that tested the fixes to stopped streams.

**How it showed.** A client posted, finished and dropped its reader. A quinn server read 50 KB a second, kept answering, and gave
both halves up on an error. It was stopped after 6.3 s, with an error at both ends. So was ddf82da at 2 KB a second.

**Cause.** A sender sees only credit, and quinn gives some for each eighth of its window, 156 KB. Two seconds without any count as
a peer that does not read.

**Fix.** None, and none was tried. On the wire it is the open case of a reader that pauses. The README and the manual now speak of
credit.

**Test.** `a_dropped_readers_stop_waits_for_a_slow_reader_…` is expected to fail, for a peer that gives no credit.

**Cost.** None.
