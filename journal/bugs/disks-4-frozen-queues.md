# disks-4: a gateway that was killed on a frozen disk kept its AF_XDP queues

**Found by** us, looking for siblings of [disks-2](disks-2-frozen-log.md).

**How it showed.** With `--datapath xdp` the restart failed until the thaw: "other AF_XDP sockets have them all".

**Cause.** The stuck thread has no descriptors, but it keeps the process's memory. The rings are mapped there, and a mapping keeps its socket.

**Fix.** Nothing can free them. So a start that lacks a queue or locked memory looks in `/proc` for a process that has ended with a thread
in an uninterruptible wait, and is not known to be in another network namespace. If there is one it starts as after a take-over: UDP sockets
send, with a warning, and the queues are tried each second.

Always starting without queues was rejected, since a live program that has them is a mistake that the operator is promised an error for.

**Test.** `the_queues_that_a_killed_gateway_keeps_on_a_frozen_disk_keep_no_other_from_starting`. With only disks-2 fixed it fails with that error.

**What remains.** A restart in another PID namespace cannot see the dead process, and is refused as before. It starts without `--datapath xdp`.
`nor_do_those_queues_keep_one_in_another_pid_namespace_from_starting` is expected to fail.

**Cost.** The start takes the 1 s for which it always waited for a queue. An unrelated stuck process turns the refusal into a warning.
