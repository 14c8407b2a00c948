# leads-5: a deploy fails while other sockets come and go

**Found by** a model that followed up other testers' leads. Two tests of `linux/port.rs` showed it too, in 4 to 9 runs of 100.

**How it showed.** Beside a program that opens and closes UDP sockets, a take-over with more workers failed with "entity not
found" in 24 to 34 of 120 tries. Of plain starts, 2 to 22% warned, and ran without the guard against a twin.

**Cause.** Both asked `/proc/net/udp` who else was bound to the address. The kernel writes that table a page at a time, and finds
its place again by counting rows. When any socket of the host closes in between, rows are skipped: ours, or a twin's.

| option | verdict |
|---|---|
| Read again until our own rows are there | A twin's rows lie beside ours, and can be the skipped ones. It cures the error and not the guard. |
| One large `read` | The kernel still fills only a page. |
| Steer a probe to a socket number past ours | It takes a live group's packets while it asks. |
| **Ask sock_diag(7) for the one port** | Chosen. The answer is a few rows, made under the lock of their bucket. |

**Fix.** `linux/members.rs`. A group of more than a few dozen sockets is still listed in pieces, but only a socket in the same bucket
can then shift it, and a list that lacks one of ours is read again.

**Test.** `a_twin_is_always_seen_and_never_imagined_while_other_sockets_come_and_go` in `linux/group.rs`. With the old reading it
failed with `NotFound`.

**Cost.** The kernel needs `udp_diag`, which `ss` uses too. Without it a start warns, as it did without `/proc`, and
[so does](retest-5-no-sock-diag.md) a take-over with more workers.
