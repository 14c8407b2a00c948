# leaves-1: a drain cut the upload of a phone that had just connected

**Found by** a model that tested the fixes to drains and closes. ddf82da has it too.

**How it showed.** 40 phones dialled 0.3 s before a drain, and uploaded 1,000 bytes every 500 ms. All 40 were closed at once, and none of those that had dialled 2 s before.

**Cause.** The ACK of HANDSHAKE_DONE compacted every stream that held nothing, however lately it was used. A drain sees a compacted stream only if it owes an answer.
By reading, housekeeping did the same with an `audit_period` of under 4 s.

**Fix.** A stream that has carried 300 bytes either way is not compacted within a second of its last use.

**Test.** `the_upload_of_a_phone_that_has_just_connected_finishes` failed before. The finder's script then cut 0 of 40.

**Cost.** Such a stream takes 160 bytes in place of 32 until housekeeping comes, which was not measured.

**What is left.** A shorter stream is still compacted then, and gets no second: `the_first_short_message_of_a_phone_that_has_just_connected_has_time_for_its_answer` is expected to fail.
Sparing every stream that has been used would undo the saving for a crowd that reconnects after a restart, and a compacted stream keeps no time.
