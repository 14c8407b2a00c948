# shares-2: a client's own rebinds spent its IDs, and ended the connection

**Found by** a model that tested how streams share a connection, and restarts.

**How it showed.** A gateway was paused for 23 s behind a balancer, or restarted without its keyring. After 17 to 20 s the phone
had NO_VIABLE_PATH, "the network changed again", though it had not. With the sibling down, the connection survived the pause.
`ddf82da` does the same.

**Cause.** A silent client asks from another socket whether the server is there, and takes a new socket if it is. Any server at
that address answers. That answer counted as proof, so the rule that a second guess must leave an ID was skipped. Each guess spent
one, and the next after the last ended the connection.

**Fix.** Every automatic rebind is a guess, and none after the first in a silence takes the last ID. That is one condition less.

**Test.** `new_sockets_that_do_not_help_leave_an_id_and_end_nothing`, which failed with that error.

**Cost.** If a network drops a phone's new flows as well as its old one, the phone tries one port fewer before it times out.
