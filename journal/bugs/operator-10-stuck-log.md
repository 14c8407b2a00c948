# operator-10: with a stuck log reader the gateway never exits

**Found by** a model that tested the operator's tools.

**How it showed.** With standard output and error on a socket that nobody read, and the log's queue full, only SIGKILL ended a
gateway that had drained or handed over.

**Cause.** tracing-appender's guard prints to standard output when its queue is full. Our own `error:` line would have waited in
the same way.

**Fix.** Once the gateway's work is over, a thread ends the process after 1.5 s, with the right status. That bounds every write
that is left, where avoiding the one `println!` would have rested on the dependency's insides.

**Test.** `a_gateway_exits_although_its_output_is_stuck_and_its_log_queue_full`. Without the fix the gateway had to be killed.

**Cost.** A reader that is 1.5 s late can miss the `error:` line.
