# overload-6: a slow reader hid behind its own download

**Found by.** A model that tested groups, memory and overload, on the gateway with quinn as the phones.

**How it showed.** On a busy worker, a member that read a hall at 20 KB/s and also downloaded was never reset, and the hall fell
to its pace.

**Cause.** A connection counted as kept waiting once its queue was 2 ms long, and any movement then wiped out its strikes.

**Fix.** A wait under 10 ms excuses nothing. A longer one explains only so low a pace: a member that is out of credit, and reads
eagerly, takes half of its first window for each two waits and round trips. One that takes less is judged as on an idle worker.

**Rejected, and wrong guesses.** Counting the turns in which it takes nothing cured the finder's script. Our own test, whose
reader takes a little in every review, then still hid. So it did from a rule that went by how long it had been without credit.

**Test.** `moorline-core/tests/load/hiding.rs`.

**Cost.** None measured. A peer that offers a tiny first window can still be slow for as long as the worker is that late.
