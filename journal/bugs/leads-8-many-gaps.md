# Heavy loss in a wide window ended an honest connection (leads-8)

**Found by** a model that followed up leads.

**How it showed.** With a stream window of 64 MiB, one second at 50% loss gave PROTOCOL_VIOLATION, "too many gaps in one stream".

**Cause.** The bound of 4,096 gaps fits a window of 8 MiB, and did not grow with it.

**Fix.** A buffer may have one gap for each 2 KiB of its length, if that is more. Losing every second full packet leaves fewer. That buffer counts against
the memory budget, so a hostile peer pays for its gaps.

**Rejected.** Leaving the packet unacknowledged: the buffer places several pieces at once, some of them acknowledged already.

**What stays.** More than 4,096 gaps between packets of under 1 KiB still end the connection.

**Test.** `a_wide_window_has_room_for_the_loss_of_every_second_packet` in `moorline-core/tests/faults/windows.rs`.

**Cost.** Not measured. A new gap moves a longer list.
