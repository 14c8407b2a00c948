# admitted-13: after a pause with a stopped clock, the next log's members lacked messages with no error

**Found by** a model that played the known bugs on real programs.

**How it showed.** Three gateways restarted while a fourth slept with its clock held back. It then sent its members' messages to the lost logs, and 8 or 9 members of the next ones missed them.

**Cause.** [The lease](../leases-on-logs.md) trusts the gateway's clock.

**Fix.** A gateway with a raw message in doubt submits `Close` to the next log, whose members get code 3. It does not if that log has waited for it, which it judges with no clock: it has seen a plan in which the log was lost, and then the very plan that began the next, in which it was itself `Up`.
A planner that does not wait for a gateway has found it silent. The lost plan alone would prove nothing, since it can lie in the socket through the pause.

A commit before each send would double every delay. To close after every doubt would reset newcomers whenever a busy log is lost.

**Test.** `the_next_logs_members_are_reset_if_a_later_message_has_gone_to_the_lost_log`, in the simulator, with a stopped and a running clock.

**Cost.** Members of the next log can get code 3 although they lack nothing, if a gateway with a message in doubt was silent or skipped a plan.

**What is left.** Members that leave before the gateway has heard of the next log are not told. Nor is anybody if it dies first, or if it was heard throughout those 2 s, followed no plan, and had its clock stopped.
