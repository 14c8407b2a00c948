# deploys-2: a secret that a deploy retired stayed in phones' spare IDs

**Found.** By a model that tested deploys and the operator's tools. 84 of 100 phones went unanswered at a later change of network.

**Cause.** A retirement lists the connections to be given new IDs when it begins, and a successor's began before it had any.

**Fix.** The commit begins each retirement's first pass again.

**Test.** `a_successor_sends_every_connection_new_ids_for_a_secret_that_it_retires`. It watches the phone, since a restored connection has
no tap.

**Cost.** A take-over within a grace sends every phone new IDs once more.
