# admitted-4 (K17): a gateway served before it was admitted, and another reset its phone

**Found by** a model that played known issues on the real programs.

**How it showed.** A gateway began with a running one's `--id`. A phone connected, changed network, and was reset by the other.

**Cause.** Reset keys follow from the number, and nothing kept a gateway with a number from accepting.

**Fix.** Until it is admitted a gateway leaves Initials unanswered, as one that waits for a number does, so a phone's repeat gets in. Only a plain restart is spared: the same file, address and number, which its last roster gave to nobody else. Mixing the disk's ID into the key would have ended resets after a wipe.

**Test.** `only_a_plain_restart_may_serve_before_it_is_admitted`, and `a_server_with_a_number_takes_phones_and_is_ready_only_once_it_is_admitted`, which replaces a test that demanded the opposite. The failure before was seen by the tester's script.

**Still so.** If an operator gives a crashed gateway's number to another machine and then starts the first again, it serves until it is refused.

**Cost.** A new, wiped or moved gateway takes no phones while the cluster has no leader.
