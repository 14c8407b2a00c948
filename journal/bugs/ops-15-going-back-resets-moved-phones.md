# A gateway that came back without its cluster reset connections that it had moved away

**Found by** a model that tested the operator's procedures.

**How it showed.** All 27 phones that had no signal during the evacuation were reset by the next process.

**Cause.** Only a process with shared addresses held its resets.

**Fix.** Such a process leaves a note in its state directory. One without them that finds it sends no reset for as long as names are remembered. Meanwhile it forwards packets with its own unknown IDs to any sibling, which knows where they have gone.

The first fix only held the resets, on the guess that the phones' new gateways would reach them with new IDs. The test passed 47 times of 48, but in the script all 13 moved phones hung.

The other cure is that the leaver stays until its IDs are retired. It was not built: one vanished phone would make nearly every evacuation take its whole 25 s, a phone may be silent for 30, and it does nothing after a kill.

A process with no state directory [was thought to have no cure](shifts-2-hold-on-resets-is-lost.md). That overlooked its one other input: the ID. A gateway with shared addresses now marks its IDs,
and one without them never resets a marked ID, and forwards it.

| place for the mark | verdict |
|---|---|
| A bit of the slot | 0.2.0 would take it for part of a moved connection's name. |
| Bits of the tag | A stale `ConnectionRef` would more often name another connection. |
| 16 bits of the counter | 0.2.0's are random, so a restart onto this release would leave one phone in 65,536 without its reset. |
| **Those, and 8 of the epoch** | One in 16 million. Such a gateway's reset keys come round after 256 epochs. |

The counter leaves the mark after 65,536 tries on one gateway, which is about eight days with 64 workers. The note stays for those connections.

**Still open, with no fix:** either process is 0.2.0, which writes and reads neither.

**Test.** `a_server_that_comes_back_without_its_cluster_does_not_reset_a_connection_that_has_moved`, which failed before, and `a_silent_phone_is_served_through_a_source_that_has_come_back_without_its_shared_address`, which failed with the first fix.
`nor_does_one_that_has_lost_its_state_directory` and `so_it_is_if_that_source_has_lost_its_state_directory_…` failed without the mark.

**Its script** keeps all 60 phones with `plain`, which starts this build without `--cluster`. That was one run.

**Cost.** That one start sends no reset for 109 s by default, so its dead connections' phones time out.
