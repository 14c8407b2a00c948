# A cluster could not be turned back into a fleet

**Found by** a model that tested the operator's tools.

**How it showed.** The manual had no steps. Done in turn, the last two of five went out, all 40 members got code 3, and both had to be stopped with unconfirmed messages.

**Cause.** A converted gateway is a dead judge.

**Fix.** docs/cluster.md has steps that first make one gateway the only judge.

**Tested** as written, once each with two, three and five gateways and 40 phones. With two and five, nobody went out or got code 3, and all exited with 0. No test in the project repeats it.

**Cost.** The last gateway drains every phone that could move.
