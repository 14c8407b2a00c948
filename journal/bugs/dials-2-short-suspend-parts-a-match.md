# dials-2: a suspend of 15 to 30 s beside a restart parted a match

**Found by** a model that tested the clients and connectors. engine-4's fix caused it.

**How it showed.** 3 of 3 players who had been suspended for 18 s dialled the restarted gateway again, while their partners went to the second.

**Cause.** Half of the idle timeout counted as having overslept, so a true reset was taken for the phone's own expiry.

**Fix.** It takes the whole timeout, less three probe timeouts for the two ends' different views of the last packet. A phone that was away for longer still cannot tell the two apart.

**Test.** `a_reset_after_a_suspend_that_was_too_short_for_a_timeout_is_a_servers_failure` failed without it, at 18 s. The finder's script and its control passed one run each: all six players met on the second gateway.

**Cost.** None.

## A longer absence

We called that a limit, since the two resets are alike. But the phone then dials that gateway, and a lone gateway's handshake now names its *incarnation*. If that has changed, the phone drops the new connection and makes the next address its home, as its partners did.

| The incarnation | Verdict |
|---|---|
| A new random number that a take-over passes on | It needs a new field in the take-over, which 0.2.1 would not pass on. |
| The first epoch | A take-over to another count of workers changes it. |
| A digest of the steering's key, which is drawn at each start and inherited | Built first. Behind one address a phone meets another gateway of the fleet, and would have left for its second address after every long sleep. |
| **That, beside a digest of the identity** | Kept. Only the same gateway can have restarted. One that comes back with no number and a new host name counts as another, as it does for resets. |

A gateway in a cluster names none, and nor does 0.2.1 or another stack. The phone then stays, as before.

**Tests.** `so_is_one_after_a_longer_absence_if_the_server_has_restarted` fails without it. It replaces an expected failure whose server only aborted the connection and lived on, so that no partner would have left.
Three more have a take-over, another gateway at the address, and a dead second gateway.

**Cost.** 17 bytes in a lone gateway's handshake. If the next gateway is dead, the phone comes back after that dial's 2 s, as its partners did.
