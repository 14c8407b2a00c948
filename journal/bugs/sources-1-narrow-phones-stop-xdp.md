# sources-1: phones behind a small MTU keep an AF_XDP gateway from starting

**Found by** a model that read the code against the documents of its dependencies.

**How it showed.** After 10,000 phones behind an MTU of 1,400 had downloaded, a deploy and a restart both failed with "the host has too
many routes and addresses for AF_XDP to follow", until the kernel forgot them ten minutes later.

**Cause.** Each MTU probe draws an ICMP error, and the kernel keeps an exception for that peer even on a socket that ignores it. A dump
of the routes lists the exceptions too, and each cut two more ranges to ask about.

**Fix.** Routes marked `RTM_F_CLONED` cut no range. So no peer decides how much there is to follow. Strict checking of the dump would
leave them out as well, but changes how the kernel reads every other question on that socket.

**Test.** `what_the_kernel_learns_of_phones_narrow_paths_keeps_no_gateway_from_starting` in `moorline-cli/tests/xdp`, which failed with
that error.

**Cost.** A frame does not follow an ICMP redirect, and goes to the configured router, which forwards it.
