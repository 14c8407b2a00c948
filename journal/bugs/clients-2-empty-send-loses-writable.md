# In C, an empty send cancelled WRITABLE (clients-2)

**Found by** a model that tested the C interface.

**How it showed.** After a WOULD_BLOCK, one send of no bytes. No WRITABLE came, and the upload stood at 12,826 of 1,000,000 bytes: 6 of 6.

**Cause.** Every send overwrote the mark that an event is owed, and an empty send is always ready.

**Fix.** Only giving WRITABLE clears the mark. A send that succeeds before the event leaves it, so that event may be needless.

**Test.** `an_empty_send_does_not_cancel_the_writable_event`, in `moorline-ffi`.

**Cost.** None known.
