# backend-7: `check` ran again for a message that was sent once

**Found by** a model that built a studio's backend from the manual.

**How it showed.** A filter against repeated lines refused 6 or 7 of 500 different ones, after it had passed them.

**Cause.** The verdict came before the question whether the seat had room. A frame that had to wait was offered, and judged, again.

**Fix.** The seat keeps the verdict with the waiting frame. To ask for room first would take the stripe's lock twice for each message, and the room could still be gone by the second time.

**Test.** `a_message_that_waits_for_room_is_judged_once`. It failed on 0.3.0.

**Cost.** A rewritten message that waits is kept outside the memory budget: up to 64 KiB for a seat.
