# retest-5: where sock_diag is refused, no deploy can add workers

**Found by** a model that tested the fixes to the operator's tools and the take-over.

**How it showed.** Under systemd's `RestrictAddressFamilies` without netlink, a reload to more workers failed, and the old gateway
served on. The fix of [leads-5](leads-5-sockets-come-and-go.md) brought this.

**Cause.** Not knowing whether an earlier process still had sockets in the group was a final error. We had thought of kernels
without `udp_diag`, which are rare, and not of sandboxes, which are not.

**Fix.** It warns and goes on. If such a process does close its sockets later, the kernel renumbers ours, and workers pass packets
to each other until the next restart. That costs CPU and no data. Reading `/proc` as well would be a second mechanism, and one
that is known to be wrong.

**Test.** `a_group_grows_in_a_sandbox_that_lists_no_sockets`, which failed without the fix.

**Cost.** In such a sandbox the guard against a twin that starts at the same moment is off too, with a warning. ddf82da had it
there, most of the time.
