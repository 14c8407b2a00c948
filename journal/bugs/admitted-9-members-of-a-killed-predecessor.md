# admitted-9: members missed a killed predecessor's last messages, with no error

**Found by** a model that tested the admitted limits (K4). The old process was killed in a last call that had yet to publish delivered words. A listener whose connection had passed had neither the words nor an error.

**Cause.** The successor only logged the loss, and called a hook that is empty by default.

**Fix.** The successor resets every group's members with code 3, as a cluster does for a lost log.

| Option | Verdict |
|---|---|
| Fail every inherited connection | It would also tell receivers of posts. But each kill of an old process that only waits for a forgotten stream would cost 50,000 phones a dial. |
| Reset members whenever the hand-over was not complete | Built first. An unrelated test then failed in 2 of 25 runs, since one failed dial makes a hand-over incomplete. |
| **Reset them only if a publication may be lost** | Chosen. The log's mark has a third value for a process that has published everything. 0.3.0 reads it as "not complete", as before. |

**Still so.** The words themselves are lost, [which no take-over can prevent](../limits-of-take-overs.md). A peer to which a task relays by `post` gets no error unless the application uses the hook.

**Test.** `a_successor_hears_if_a_replaced_process_is_killed_before_its_hand_over_is_complete` now has a member, and fails without the reset. The tester's script and its control pass.

**Cost.** Members that lost nothing are reset too after such a kill.
