# logs-5: a log's last holders exited after their overtime

**Found by** a model that tested the replicated logs and raw groups.

**How it showed.** Three of six gateways were cut off and stopped. They exited by themselves, and a gateway that stayed gave up 300 acknowledged messages.

**Cause.** `moorline gateway` outlasted its overtime for messages, and not for logs. Most of those messages had never left their gateway, but bytes counted as sent while they waited for a link that did not exist.

**Fix.** It waits for logs too. A queue goes to a leader only once a link to it has taken bytes, so the rest go to the next log.

**Test.** `so_it_does_for_logs_that_a_silent_sibling_may_need_and_asks_systemd_to_wait` in `moorline-cli/tests/operations/cluster_groups.rs`, and `nor_is_what_waited_for_a_link_that_never_came` in `moorline-log/tests/nodes.rs`.

**Cost.** The first command on a new link leaves one round of its worker later. Up to 64 KiB that a node had ready for a full link are still in doubt.
