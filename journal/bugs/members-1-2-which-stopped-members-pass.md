# members-1, members-2: a take-over brings a dropped member back, and forgets one that is held

**Found by** a model that tested [the fix of halts-1](halts-1-take-over-forgets-stopped-member.md).

**How it showed.** Both begin with a member's stream that the peer has stopped. If the server had dropped the member, a
publication after a take-over made its close fail for nothing, which was new with that fix. If it held only the member, the stream
did not pass, and the close said `Ok`.

**Cause.** A stream's note kept its group after the member was dropped, and counted the member as a hold only while the stream was
sending.

**Fix.** A member is a hold for as long as it exists. One that is dropped after its stream's end takes the group out of the note.

**Test.** `a_stopped_streams_dropped_member_does_not_come_back` and `a_stopped_stream_passes_with_its_member_alone` both failed
before.

**Cost.** None.
