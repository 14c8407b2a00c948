# takeover-12: a dozen phones that talked faster than they read made every deploy fail

**Found.** By a model that tested take-overs. With six full rooms all six freezes ran out of time. So did 180 MB in ended connections on the
handles.

**Cause.** Groups' logs, of up to 16 MiB each, and ended connections were copied only in the freeze, each kind in one step of 100 ms.

**Fix.** In [version 2](../take-over.md#version-2) a log's full segments, which never change, are copied ahead as chunks, and become the
successor's segments without another copy. Ended connections are copied ahead too, and again only if they have changed. They are gathered
after the last queued call, and not inside the application's pause.

**Rejected.** A longer limit would have everybody wait for the copy. The review proposed to list it as a limit.

**Test.** `a_full_room_is_copied_before_the_freeze_and_its_waiting_publisher_goes_on`, where version 1 shows the old amount, and
`ended_connections_are_copied_before_the_freeze_and_again_if_they_change`.

**Cost.** Each round looks at every group. A take-over from or to version 1 still copies all in the freeze. So does a connection that keeps
changing, with the bytes that it alone holds.
