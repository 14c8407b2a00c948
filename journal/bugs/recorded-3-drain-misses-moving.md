# `Server::drain` returned while a connection was between two workers (recorded-3)

**Found by** a model that checked a record of requests against the promises. One that tested confirmations had it as a lead.

**How it showed.** With a `move_to` every 10 ms, 37 of 40 drains returned early, and the shutdown that followed cut a request off.

**Cause.** It went by the workers' own counts, and neither counts a connection that lies in a mailbox.

**Fix.** It asks the directory, as `Listener::drain` does.

**Test.** `moorline/tests/features/drains.rs`. **Cost.** None.
