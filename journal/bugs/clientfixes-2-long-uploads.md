# clientfixes-2: uploads in `recv_to_end` made take-overs fail

**Found.** By a model that tested the fixes to the clients. With two uploads of 64 MiB under way 3 of 3 deploys failed, and with 40 of 8 MiB
a bystander waited 0.6 s.

**Cause.** [The fix for K7](k7-in-the-middle-of-a-call.md) put all that had been gathered into each copy of its connection, the freeze's
included. No window bounds that.

**Fix.** Those bytes only grow. Their whole pieces of 256 KiB are sent once before the rounds, and each copy refers to them. The successor's
inbox shares them until they are read.

**Test.** `a_long_recv_to_end_is_not_copied_in_the_freeze`.

**Cost.** What arrives after the copying has begun is still in each copy, and version 1 still has it all there.
