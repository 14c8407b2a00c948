# K7: a take-over in the middle of `send_all` or `recv_to_end` went unnoticed

**Found.** It was known from [the design](../take-over-on-handles.md). In the new test, `recv_to_end` gave 4,782,214 of 8,388,608 confirmed
bytes with no error, and a repeated `send_all` would send its start twice.

**Cause.** Both keep their progress in the task's stack, which does not pass.

**Fix.** What `recv_to_end` has gathered is saved as unread bytes whose credit is paid, which version 1 can read too. A stream that has
taken a part of a `send_all` is marked, and the successor resets it with a warning.

**Rejected.** Finishing the `send_all` in the successor: the new task would send it all again. Skipping the part that was taken assumes that
the task repeats the same bytes. Resetting in the pause would cost the stream even if the take-over then failed.

**Test.** `what_recv_to_end_has_read_so_far_passes_as_unread`, and
`a_stream_in_the_middle_of_send_all_is_reset_and_one_that_is_past_it_goes_on`.

**Cost.** With `carry_over`, an allocation for each `recv_to_end`. Version 1, and loops outside the library such as tokio's
`write_all`, [came later](k7-tokio-adapters.md).

## From ddf82da

A model that checked a cluster's record saw it five times in upgrades from ddf82da, which does not write what `recv_to_end` has gathered. Its record then shows bytes that were read, and nothing saved.
A relay that follows its manual, acts on each `recv` and has nothing to save, leaves the same record. Failing such readers would end all of that program's streams at the upgrade, so the successor does not.
For the same reason a test could only show the relay's record, and there is none.
