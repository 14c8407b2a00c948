# routes-14: on TCP, a program that awaited `close` and exited left its server untold

**Found by** a model that tested the Rust client on changing networks.

**How it showed.** 7 of 900 servers timed out without the code, and 28 of 500 on one CPU.

**Cause.** The application was told once the close was in the worker's outbox. It had yet to cross to the tunnels' thread.

**Fix.** It is told once TCP has taken all of that route's bytes, or after 250 ms.

**Test.** `a_close_is_told_once_tcp_has_taken_it_or_after_250_ms`, which failed without the fix. The finder's script passed twice, with 0 of 400 closes lost each time, and so did its control.

**Cost.** A close on TCP ends about a millisecond, or one frame, later, and 250 ms later on a blocked tunnel. It was not timed.
