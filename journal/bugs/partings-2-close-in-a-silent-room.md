# partings-2: a close said undelivered in a silent room

**Found by** a model that tested the fixes of [diaries-1](diaries-1-close-passes-a-confirmed-message.md) and [diaries-3](diaries-3-closed-member-hears-later.md), which caused it.

**How it showed.** The phone had stopped its stream, and the room had nothing for it.

**Cause.** The wait for the empty entry counted as a debt.

**Fix.** It does only if a message is known to come.

**Test.** `a_close_is_delivered_to_a_phone_that_has_stopped_its_stream_only_if_the_room_had_nothing_for_it`, which failed before.

**Cost.** None seen.
