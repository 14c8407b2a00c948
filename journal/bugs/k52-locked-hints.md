# K52: a killed gateway on a frozen disk kept its hints locked

**Found by** us, in [the frozen disk](../disks.md#what-remains)'s test.

**How it showed.** Its phones learnt of the restart only at their next packet.

**Cause.** A thread that waits for a frozen disk cannot be killed, so it keeps its file and that file's lock. A restart took a
locked file for a live server's.

**Fix.** The lock is needed only for a server in another network namespace, or on another host, which may have the same address.
In the same namespace the port is the better lock: whoever has bound it knows that no other server has it. So a file's name now
bears the boot's ID and the namespace's inode, and a server replays the files with its own, locked or not. Earlier releases look
only at a name's ends, so both read each other's files.

Replaying every locked file was rejected, since a live server's phones would get true resets. A lock that the main thread holds
was too: opening the file there could hang. The lock still decides for a supplied socket, which may share its port, off Linux, and
for a file that `ddf82da` named, which take-overs keep. The dead process stays in the process list until the thaw, which only the
kernel could change.

**Test.** `hints_that_a_dead_server_still_has_locked_are_replayed`, which was expected to fail, and
`a_locked_file_is_a_dead_servers_only_in_the_same_network_stack`.

These tests froze nothing, and a real freeze [still lost the hints](disks-1-frozen-restart.md).

**Cost.** Two reads of `/proc` at a start.
