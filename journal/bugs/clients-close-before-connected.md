# In C, a dial waited for the first poll, and an early close lost its code

**Found by** two models that tested the C interface, as leads.

**How it showed.** `moorline_connect` sent nothing until the first poll, even with a thread. A close between the handshake and its
CONNECTED event reached the server with code 0.

**Cause.** The dial was a future that only `poll` started, and a close dropped that future.

**Fix.** The call starts the dial. A close asks once whether the handshake is done, and then closes that connection. Its CONNECTED still comes before CLOSED.

**Test.** `a_dial_needs_no_poll_and_a_close_before_the_first_keeps_its_code`, in `moorline-ffi`.

**Cost.** None known.
