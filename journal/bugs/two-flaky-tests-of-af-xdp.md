# Two tests of AF_XDP failed in CI, and had passed here

**Fixed**, both in the tests.

**`the_inbox_is_used_again_after_an_abandoned_take_over`** has a successor that panics on purpose, and expects the error to say so. It said that the other process did not answer in time.
`panic!` prints a backtrace when `RUST_BACKTRACE` is set, and the first one reads the program's debug information. A freeze may last 400 ms. That cause is by reading: we did not make it fail again.
The test now unwinds without the panic hook, as does its twin in the library.

**`frames_never_overtake_a_download_that_waits_in_the_sockets_queue`** counted packets that came over three places early, and saw nine. We first suspected the time limit on a peer's hold to the socket.

| Eight copies at once | Runs that failed |
|---|---|
| As it was | 34 of 40 |
| Each copy on one CPU | 0 of 32 |
| On all CPUs, with one of them receiving for the router, and no inversion allowed at all | 0 of 40, at a load of 100 |

A veth pair delivers on its sender's CPU, and the shaper sends from any, so the test's own link reordered. It now steers by RPS, and has lost its allowance.

## Three more, not traced

In one later run three of the library's take-overs failed together, two of them with "the other process did not answer in time", just after the builds had ended. Two passed 30 times when run alone.
Three neighbours still printed a backtrace on purpose, and no longer do. We did not show that this was the cause: the disk was busy too.
The next run had 21 failures, most of them timeouts, and `vmstat` then showed the host taking 34 to 41% of the CPUs. So that is the likelier cause.
