# A turn's close refused posts that had succeeded

**The problem.** Seed 179943096401124 broke `P5 stall`. A handler posted through a writer and then called `Turn::close`. The post
was in the connection's queue, and a call in a turn goes ahead of the queue. So the close began first, and refused the post. A queued
`finish` fared the same. The close said `delivered: false`, but on a working path it is meant to deliver all that was taken.

0.1.0 has the same code. The checker saw it only now, because a close can wait for a late packet's repeat. Before, it ended too soon to count as a stall.

| option | why not, or why |
|---|---|
| Have the checker expect nothing of such posts | Written first, and refused in the second reading. `writer.post(goodbye); turn.close(..)` would lose the goodbye every time. |
| Queue the close | The turn could go on sending, and `is_closing` would be false. |
| Take queued posts during the close | A thread that keeps posting would hold it until its timeout. |
| Apply every queued write first | A post would pass a queued closure that writes too. That one is then refused, and the stream has a hole. |
| **Apply them up to the first operation that they may not pass** | Chosen. `Turn::finish` already applies one stream's posts in this way. |

A write that is queued behind a closure, a message, a stream's opening, a join or a reset is still refused, and the close says so.
The price is one allocation for a batch in which a write or such an operation follows a call of the application. It was not measured.

**Tests.** `a_turns_close_delivers_what_was_queued_before_it` failed before. `no_post_passes_a_queued_call_on_its_way_into_a_turns_close` guards against the hole.
