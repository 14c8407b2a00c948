# tally-1: an overloaded gateway drops a slow member's acknowledged messages

**Found by** a model that checked a record of clients against every promise.

**How it showed.** One worker with a quarter of a CPU served 8,000 echo phones, and 200 that talked in rooms and read nothing.
When those were reset as too slow, their `close` said `Ok`, but in three runs 31, 70 and 105 of them had lost most of their last
burst. ddf82da lost none: it came with [paced turns](K24-K26-K27-stalls-past-capacity.md).

**Cause.** A short turn offers `on_data` 48 bytes of what has been acknowledged. The gateway relayed that piece, saw that the
stream had overflowed, took the piece for all that was unread, and stopped the stream.

**Fix.** One function ends a slow member, and only if `Turn::unread` holds no whole message. That is empty inside `on_data`, so
`on_data` sets the connection's timer, which passes a take-over. We also thought of offering no pieces on a stream whose sending
half has failed, but the overflow can be found inside the very offer. The script then lost nothing in four runs, in which 0, 5,
200 and 200 phones were stopped. By reading, the example on the handles can still stop a stream just as bytes come, since a task
cannot look and stop in one step.

**Test.** `a_slow_members_messages_are_all_relayed_although_they_are_offered_in_pieces` relayed 4 bytes of 200 before.

**Cost.** A slow member that keeps an overloaded worker busy is stopped later, once the worker has caught up with it. Its reset is
not delayed.
