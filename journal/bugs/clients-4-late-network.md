# PATH_CHANGED never came if the new network took over 3 s (clients-4)

**Found by** a model that tested the C interface.

**Cause.** A client gave its validation up at the deadline, and never began another.

**Fix.** If nothing at all had answered by then, the next packet from the server begins another.

**Rejected.** Challenging without end. No ACK times a path that is being validated, so a server that never answers would freeze the round trip's estimate.

**A wrong guess.** We first told an unanswered validation by its two routes, which are the same for a client on the wildcard address.

**Test.** `a_change_of_path_is_told_however_long_the_new_network_takes_to_come`, in `moorline-core/tests/faults/unanswered.rs`, failed before.

**Cost.** Not measured.
