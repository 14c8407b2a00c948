# K25: on a filesystem with no locks, two gateways could share a directory

**Found by** a model that read the Raft group's code.

**How it showed.** It was never played.

**Cause.** redb opens a file without a lock where there are none, and the cluster takes the lock for proof that the process before has ended.

**Fix.** After it has opened the file, a gateway tries to lock it a second time, and does not start unless that is refused.

**Test.** Every start passes through the check. No test has a filesystem without locks, so the refusal has not been seen.

**Still so** where locks hold only within one host, as on NFS with `nolock`.

**Cost.** None.
