# K108 to K114: tests that fail now and then

**Found by** us, by running them on busy cores.

**How it showed.** The tests of every crate but the core and the simulator passed 6 runs of 6 on four cores, in a network
namespace, while the host's load was 60 to 90. In other runs, at loads of 100 or so, two tests failed once each. Both are open.

**Cause.** Neither is traced. `a_new_process_that_is_killed_costs_nothing_…` found its address in use at the restart, outside a
namespace. Another program may have drawn the freed port, or a child of the test may have held the sockets.
`a_burst_arrives_whole_…` had all its datagrams, but out of order, and then passed 5,170 runs alone, 3,050 of them twelve at a time on
three busy cores. The manual lets datagrams be reordered, but we could not show that the kernel did it, so the test stands as it was.

In a namespace, three copies of the take-over tests with 32 threads each ran three times on three busy cores. The restart always found its
address free, which points to another program. Those runs did show [a panic](starved-1-abandoned-successor-panics.md), and five tests ran into the
take-over's own limits of time. Which five was not recorded, and that did not repeat at `3201a4b`, on a host with a load of 40 to 100:

| The CLI's tests | Runs that passed |
|---|---|
| Take-overs, on 2 shared cores with the default number of threads | 3 of 3 |
| All of its operations, with 32 threads on 20 shared cores | 6 of 6 |
| Take-overs, three copies with 32 threads each on 3 shared cores | 3 of 3 |
| The same beside six busy loops | 1 of 6, for [a fault of the gateway](reloads-1-leaving-gateway-loses-its-log.md). With its fix, 8 of 9. |

In that ninth run, `a_reload_after_the_successor_has_read_its_files_…` held the successor's last message for over the 2 s that the old process waits, while it ran `keys roll`.
It now rolls a copy beforehand, and only renames that. Its assertions and limits are the same.

`a_reader_that_keeps_bytes_to_itself_leaves_no_hole` hung in 16 runs of 120, thirty at a time. It took `accept_bi` to mean that the stream's first bytes
had come, but a stream is announced just ahead of them. The reader had then taken nothing, so the take-over rightly failed nothing. It now waits for that turn's end,
with the same assertions, and passed 150 runs of 150.

**Fix.** None for the first two. The fleet lab, the audit and interop have not been repeated in that way.

**Test.** Those two.

**Cost.** None.
