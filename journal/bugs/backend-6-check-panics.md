# backend-6: a panic in `check` ended each of the sender's connections

**Found by** a model that built a studio's backend from the manual.

**How it showed.** The session logged in 16 times in 45 s, the message had no fate, and its other rooms waited.

**Cause.** The panic ended the connection before the message had a number, so each resume sent it first.

**Fix.** Every call of a `RoomHandler` is guarded. A panic is logged, and refuses a message or counts as `TryAgain`.

**Test.** `a_panic_refuses_a_message_or_repeats_a_request_and_ends_no_connection`. On 0.3.0 it had not ended after 40 s.

**Cost.** Such a panic no longer counts in the metric of panics.
