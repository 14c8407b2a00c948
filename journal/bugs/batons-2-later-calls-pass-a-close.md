# batons-2: an older process's later calls passed a close in the freeze

**Found by** a model that tested the take-over fixes on real processes.

**How it showed.** A process closed a connection in its freeze, and an older one then posted or published, and finished the stream. The phone got a clean FIN on a stream with a hole,
in 3 of 3 runs, and 9 times in a soak of 47 generations.

**Cause.** An ending that found [the logs](../late-calls-in-shared-memory.md) suspended noted only its connection. Every item of those logs then went ahead of it, however late.

**Fix.** Such an ending queues a mark with its stamp, which passes with the records. Only earlier items go ahead of the mark, and a close ends its members at that stamp.

**Test.** `an_older_processs_later_calls_stay_behind_a_close_in_a_second_freeze` failed without the fix.

**Cost.** One more operation for such an ending. Not timed.
