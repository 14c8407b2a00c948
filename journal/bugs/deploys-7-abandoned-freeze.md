# deploys-7 and recorded-2: confirmed messages were lost after an abandoned freeze

**Found.** By a model that tested deploys and the operator's tools, and by a model that checked a record of requests against the promises. 3
to 93 of about 5,000 confirmed room messages were never relayed.

**Cause.** A saved group refuses messages. Each worker reopened only its own share and then thawed, so the first acknowledged messages that
a late worker's groups still refused. The sender's close then freed them.

**Fix.** The hand-over thread reopens every group before it tells any worker to resume. A worker that comes late to the freeze saves no
group after that.

**Rejected.** Waiting until every worker has reopened its share: a stuck worker is one reason to abandon a freeze, and would then keep the
others frozen.

**Test.** `no_group_refuses_a_worker_that_has_resumed_however_late_another_is`.

**Cost.** A shared lock for each group in the freeze, not measured.
