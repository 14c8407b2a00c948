# A drain confirmed a member's FIN that never left

**Found by** a model that tested [the earlier fix](watches-7-close-after-a-drain.md). Both cases were known issues of 0.1.0.

**How it showed.** After a drain's close had begun, `Member::finish` with no `close` behind it left `on_closed` saying `delivered: true`. A late `close` also
confirmed what had been published to a member whose peer had stopped it.

**Cause.** `publish` and `finish` cannot refuse, so the earlier fix had later calls correct the verdict. `finish` never reaches the connection, and a stopped member has no stream to count.

| Option | Outcome |
|---|---|
| Have `finish` and `publish` correct it too | `on_closed` may have been called already. |
| **Fix it when the close begins: false if the group's roster has a member that has not left** | Nothing can come too late. It removes two flags, and a field of the handles. |

The earlier fix rejected this as too harsh, since every drained room's connection then reports a loss. That was the wrong guess: such a member does miss all that is
published later. An application can now avoid it too, by finishing its members [when it is told](../drains.md). The first form is `4-drained-members.patch` in commit 67a860a7.

**Tests.** `a_drain_does_not_confirm_a_member_that_is_finished_in_its_flush` and `…_does_not_confirm_a_member_that_was_stopped` failed before.

**Cost.** A drain's close of a connection with a member is `delivered: false` even if nothing more is published. One look at each of its groups' rosters.
