# overload-12: phones that only sent were never taken for stopped

**Found by.** A model that tested groups, memory and overload, on the gateway with quinn as the phones.

**How it showed.** 218 phones that read nothing, and sent 2 KB/s, held 85% of the budget and kept newcomers out for good.

**Cause.** A reader's progress included the bytes that we had read from it.

**Fix.** It is only the bytes that the peer has taken.

**Test.** `a_peer_that_reads_nothing_is_reset_although_it_keeps_sending` in `moorline-core/tests/streams/pressure.rs`.

**Cost.** None.
