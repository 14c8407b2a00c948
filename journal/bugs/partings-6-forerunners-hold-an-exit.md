# partings-6: a mover's forerunners kept a gateway with no home from exiting

**Found by** a model that tested the second cure of tallies-1 from outside, before it was merged.

**How it showed.** In a silent room whose home and then a mover's source were killed, the target owed 20 bytes for good.

**Cause.** They were the empty entry whose return shows that the forerunners are in the log.

**Fix.** It is dropped when the members are lost, unless the gateway has entries of its own to send.

**Test.** `a_target_with_no_home_owes_nothing_for_a_silent_members_forerunners`, which failed before.

**Cost.** A mover that only publishes, and first speaks after that, can pass its last gateway's messages.
