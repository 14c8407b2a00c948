# deploys-3 and recorded-1: the gateway dropped a room stream whose header was first offered after the close

**Found by.** A model that tested deploys, and one that checked a record of requests. The design review had inferred it.

**How it showed.** With the headers' packet lost or swapped, 500 of 20,000 and 2,742 of 36,000 confirmed messages were never
relayed.

**Cause.** A turn that is out of time acknowledges streams that it has yet to offer. The close came first, the join then failed,
and the gateway took the bytes and dropped them.

**Fix.** A stream that cannot join gets a member that only publishes. It came with the fix of
[overload-2](overload-2-last-words.md).

**Test.** `moorline-cli/tests/operations/last_words.rs` makes the join fail by a stop, which takes the same branch.

**Cost.** None.
