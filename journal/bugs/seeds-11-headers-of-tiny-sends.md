# seeds-11: hundreds of tiny sends missed their deadline

**Found by** the simulator (`P1 deadline`), in seeds 3205086630 and 3205196013 at `85a09fb`. A model traced it. It was not shown on real processes.

**How it showed.** Hundreds of streams each sent 4 bytes, and the last left a round trip or more late. Both seeds are among the one in 101 that use and stop streams in masses.

**Cause.** Acceptance allowed a sixteenth of the window for headers. Each of these sends needs a STREAM frame, whose header is larger than its data.
Writers on other threads had the same fault, and the worker sees their sends only after they have been accepted.

**Fix.** Each frame that waits, beyond the first eight, takes 10 bytes off the room: a run of accepted bytes, a writer's send that is still in the queue, or a stream's control frame.
A writer takes the queued sends' headers off what is on offer. They come off the window before an overloaded worker's limit on a turn applies, so shares of such a turn are as before while the window is ample.

**Rejected,** by reasoning. Charging headers to the allowance itself. That number is also the connection's credit, and what a close must deliver.

**Test.** `hundreds_of_streams_that_each_send_…` and `hundreds_of_writers_that_each_send_…` in `faults/deadlines.rs` failed before.

**Cost.** Two atomic additions for each send from another thread, and a count over one word for each 64 streams whenever the room is read. Not measured.
A lone writer's tiny sends share a frame but are charged until the worker has seen them, so it is refused sooner: by arithmetic, after some 1,500 sends of one byte in a first window.

**Fixed later.** Stops, resets and FINs cannot be refused, and went ahead of all data. Those that come *after* an acceptance could still take its window: in seed 4040036561, 236 stops took 2,600 bytes of 3,724.
In 4141197555 it was 204 resets that answered the peer's stops. Those two failed among 7,000 seeds with masses, which stand for some 700,000 of all kinds. Before the fix, 2 of 2,000 had missed the deadline.
Now, while accepted bytes wait, only eight streams' control frames go ahead of them in a packet, which is what acceptance allows for. A stream's own still
precede its data, and the stops ahead of an ACK are written apart, as before. `accepted_bytes_keep_the_deadline_although_…` failed without that.
