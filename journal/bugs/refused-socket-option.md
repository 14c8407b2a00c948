# A refused socket option was fatal

**Found by** a review of 0.1.0, which had seccomp answer IP_MTU_DISCOVER with EOPNOTSUPP, as gVisor does by its users' reports.

**How it showed.** "cannot bind", for gateway and client, with no option named.

**Cause.** `forbid` and `configure` passed every error on, even for switching an option off.

**Fix.** Each option that we set has a class (`socket/refusal.rs`). Switching off one that the system does not have is no error.

| Class | Options | Why |
|---|---|---|
| Required: the error names it | IP_PKTINFO, IPV6_RECVPKTINFO, where local addresses are needed | An answer could leave from the wrong address |
| | IPV6_V6ONLY off, if it reads as on for the wildcard address | IPv4 peers would go unserved |
| | SO_REUSEPORT, SO_REUSEADDR | The workers' group and a moved TCP listener cannot be bound |
| | SO_SNDTIMEO on the line | A call could wait for ever |
| | AF_XDP's memory and rings | They are the datapath. Their errors stay as they were: naming the option hid ENOBUFS from the code that waits for locked memory, and two AF_XDP tests failed. |
| Optional: logged once for the process | IP_MTU_DISCOVER, IPV6_MTU_DISCOVER, IPV6_DONTFRAG | DF is needed "if possible" (RFC 9000 14) |
| | IP_RECVTOS, IPV6_RECVTCLASS | The peer's validation of ECN fails, and it stops marking |
| | UDP_GRO | It only saves CPU |
| Optional, as before | The steering program; buffer sizes | A server has its own warning for each |
| | DF on other systems, AF_XDP's budget, clearing a host's options | Silent: a refusal is usual there |

**Not chosen.** Falling back to one shared socket without SO_REUSEPORT would lose take-overs unasked. `portable_sockets` asks for that.

**Test.** Three in moorline-io's `tests.rs`, named `…option_that_is_refused…`, each on a thread with a seccomp filter. All three failed before the fix.
The filter now comes from seccompiler, in place of our own. Nothing was run under gVisor itself, and the errors for IPV6_V6ONLY, TCP and the line have no test.

**The second half.** Without DF the core still probed for larger datagrams, and a probe may pass as fragments. We first left that to a warning, since a datapath has no way to tell the core.
It needs none: a sandbox refuses the option for every socket, so an endpoint asks a fresh one as it starts, and then keeps to 1,200 bytes as portable sockets do.
`no_larger_datagram_size_is_sought_where_probes_could_pass_as_fragments` shows it.
