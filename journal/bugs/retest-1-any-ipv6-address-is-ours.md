# retest-1: with `ip_nonlocal_bind`, every IPv6 address in the list is "ours"

**Found by** a model that tested the fixes to the operator's tools and the take-over.

**How it showed.** A gateway that its list left out could neither start nor reload, and one with a sibling's number still started.
The fix of [operator-2](operator-2-siblings-number.md) brought the first.

**Cause.** That fix assumed, untried, that a socket bound to another host's address gets no route. That is so for IPv4 alone.

**Fix.** For IPv6 the source is left to the kernel, which picks the destination itself only if it is the host's. That test would
not do for IPv4, where a secondary address gets its primary as the source.

**Test.** `a_host_that_may_bind_any_address_still_knows_its_own_in_the_gateway_list`, in both families. It failed without the fix.

**Cost.** None.
