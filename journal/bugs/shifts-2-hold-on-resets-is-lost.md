# The hold on resets was lost by a take-over, a full disk or another address

**Found by** a model that tested the operator's procedures.

**How it showed.** A gateway left its cluster and came back without it. 21 of 21 moved phones were reset in each of the three cases.

**Cause.** [The note](ops-15-going-back-resets-moved-phones.md) was read only at a plain start, needed a block of the disk, and had the listening address in its name.

**Fix.** A take-over's offer has the end of the hold. The note is an empty file, whose name has the port, the gateway's number and the times.

**Wrong guess.** I held that a start which cannot read the directory has the same as a gateway that was never in a cluster and has crashed. [Its IDs can tell it](ops-15-going-back-resets-moved-phones.md).

**Test.** `nor_do_its_successors`, `nor_does_one_that_listens_on_another_address` and `nor_does_one_whose_disk_had_no_room_for_a_byte`, which failed before.

**Cost.** The offer is 8 bytes longer, which 0.2.0 ignores.
