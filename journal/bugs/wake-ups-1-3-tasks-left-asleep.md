# Three ways to leave a task asleep (wake-ups-1 to 3)

**Found by** a model that read the handles' wake-ups. None loses bytes.

| | cause | fix | test |
|---|---|---|---|
| 1. At a `receive_limit`, a parked reader took a header, waited again, and was not told that it was in the way | Any read cleared the mark, and only a turn set it. A small read returns no credit and a peer without credit sends nothing, so no turn need come before a timer. | The mark stays until the inbox is empty, or more arrives. | `a_reader_that_has_taken_a_header_is_still_in_the_way_at_a_receive_limit` |
| 2. One waker's panic at a connection's end left its other tasks waiting for ever | The wakers behind it were dropped. The bridge's drop saw that the error was set, and so ended no inbox. | Each wake-up contains its own panic, as the gathered ones did already. Such a panic no longer ends the connection. | `a_waker_that_panics_keeps_no_other_task_from_hearing_of_the_end` |
| 3. A hosted driver that was dropped kept the wakers of its last round | They lay with a courier whose runtime might never run, and only the next round took them back. | The drop takes them back. | `a_worker_that_is_dropped_wakes_what_its_courier_has_not` |

The first two tests were seen to fail before the fixes. The third was written with its fix.
