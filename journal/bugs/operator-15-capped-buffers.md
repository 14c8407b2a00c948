# operator-15: socket buffers capped at 4 MiB draw no warning

**Found by** a model that tested the operator's tools.

**How it showed.** With `rmem_max` at half of what is asked for, nothing was logged.

**Cause.** Linux reports twice what it grants, and that was compared with the request.

**Fix.** The figure is halved on Linux.

**Test.** `buffers_of_half_the_request_count_as_capped`, which fails without the halving where the process may force its buffers
or the host's cap allows 4 MiB.

**Cost.** None.
