# callers-6: waiting behind siblings was taken for a peer that does not read

**Found by** a model that tested the clients.

**How it showed.** A client finished 100 uploads on 300 kbit/s and dropped their readers. The server read at once, ticked, and gave up both halves at a stop: 195 of 301 uploads failed.

**Cause.** A dropped reader's stop goes once the peer has not read for 2 s and keeps sending. Any upload that had sent nothing for that long counted as unread.

**Fix.** It must also lack the stream's credit, or the connection's with nothing in flight.

**Test.** `an_upload_that_waits_for_seconds_behind_its_siblings_…`, in `moorline-core/tests/faults/given_up/many_stops.rs`, fails without it. The finder's script delivered 176 of 176, and 128 of 128.

**Cost.** None measured.
