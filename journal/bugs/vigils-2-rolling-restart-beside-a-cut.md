# vigils-2: a rolling restart lost the messages of a gateway that was cut off

**Found by** a model that tested the cure of [heirs-1](heirs-1-stopped-keepers.md) on real processes. The bug is older than that.

**How it showed.** Of three gateways, one was cut off as its phone sent. The other two were restarted in turn, and each exited with 0. The message was given up in 9 of 9 runs.

**Cause.** With no judge to spare, the first restart puts the other gateway out, and the log ends. An ended log is not handed over, and its holder waited only for gateways in its view.

**Fix.** A gateway also remembers the processes that leave its view, and excuses them as in heirs-1. A leaver owes an ended log while one of them has not answered its last call. Logs that live are handed over as before.

**Test.** `a_rolling_restart_waits_for_a_gateway_that_is_cut_off_but_not_for_one_that_was_stopped`, which failed before.

**Cost.** A gateway that has crashed looks like one that is cut off. While it is down and listed, a gateway that holds an ended log waits at its exit, and `moorline gateway` fails a minute after its deadline. Logs end only if both keepers have been out.

**Left.** A process that started after the cut has never seen that gateway, and does not wait for it. Nor does a shutdown of all that are in, while the log lives.
Both lose 24 acknowledged messages in the simulator, with one of five gateways cut off. Neither was tried on real processes. These tests of `tests/room_logs/exits.rs` are expected to fail:

- `a_gateway_that_is_cut_off_loses_no_message_if_all_others_are_stopped_at_once`. Stopped in turn, they lose nothing.
- `an_ended_log_waits_for_a_gateway_that_is_cut_off_if_its_holders_started_after_the_cut`. The four are restarted in turn, one is stopped, and the other three are restarted again. Without the first round nothing is lost.
  A pause of all four for 5 s in place of the stop lost nothing.
