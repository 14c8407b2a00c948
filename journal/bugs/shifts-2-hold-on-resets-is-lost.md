# The hold on resets was lost by a take-over, a full disk or another address

**Found by** a model that tested the operator's procedures.

**How it showed.** A gateway left its cluster and came back without it. 21 of 21 moved phones were reset in each of the three cases.

**Cause.** [The note](ops-15-going-back-resets-moved-phones.md) was read only at a plain start, needed a block of the disk, and had the listening address in its name.

**Fix.** A take-over's offer has the end of the hold. The note is an empty file, whose name has the port, the gateway's number and the times.

**Still open, with no fix:** a start that cannot read the directory. It has the same as a gateway that was never in a cluster and has crashed, which must reset its phones at once.
Asking the siblings first would delay those resets in every fleet, and a sibling that is cut off would not answer.

**Test.** `nor_do_its_successors`, `nor_does_one_that_listens_on_another_address` and `nor_does_one_whose_disk_had_no_room_for_a_byte`, which failed before.
`nor_does_one_that_has_lost_its_state_directory` is expected to fail.

**Cost.** The offer is 8 bytes longer, which 0.2.0 ignores.
