# flows-8: one connection's unfinished messages make others' long messages fail (open)

**Found by** a model that tested streams and flow control. On 64 MiB, one phone left nine messages of 2.1 MB unfinished. Ten other phones' messages of 40 KB stood for 30 s and were stopped, in 3 runs of 3.

**Cause,** by reading. Windows widen with no common bound, and only full windows are judged. So the victims are stopped, and the holder never is.

**Fix.** None was tried. The design is to queue streams that wait for our credit, and to end only a holder that does not use its own. A bound for each connection would deadlock two long messages.

**Test.** `testbed/known/finds/run flows-8` is expected to fail.
