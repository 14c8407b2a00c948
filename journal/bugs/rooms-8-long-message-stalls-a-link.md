# One message of 200 MiB stopped every room on its link for 15 to 19 s

**Found by** a model that tested groups from outside.

**How it showed.** The two gateways burnt 18 s of CPU meanwhile.

**Cause.** Each flush moved the whole rest of the way's buffer.

**Fix.** The way keeps a queue of buffers, and moves none. **Still open:** rooms take no turns on a link, so others wait for as long as the message takes to cross. Its receiver counts it against the budget only once it is whole. Both tests of `members/long_messages.rs` are expected to fail.

**Test.** `a_flush_moves_nothing_that_stays`, which fails if each piece is drained from its buffer.

**Script.** That of rooms-8 passed 1 of 1, and its control passed 1 of 1. The other room stood still for 2.7 s, on a busy machine.

**Cost.** Short frames were not timed.

**Turns for rooms** were weighed by reading, and not built. An inquiry's answer must follow the logs that were sent before it, and a status says that its sender leaves or has a new term.
If such frames wait for every earlier one, the status of each second stops all rooms again. If they overtake, a log could fork, to cure a delay. 0.2.0 could not read the parts either.
The greeting behind a link of 3.2 s is likely the same wait: it took up to 3.5 s in seven phases of ten, and 13 s in three.
