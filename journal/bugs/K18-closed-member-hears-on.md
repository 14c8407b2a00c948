# K18: a closed raw member hears what another gateway publishes afterwards

**Open.** Found by a model that tested how members part. `a_closed_member_gets_nothing_that_another_gateway_publishes_afterwards` is expected to fail. No cure was built. A model wrote this argument.

**How it shows.** A gateway G closes a member's connection. Until that close has reached the log, the member hears what other gateways publish.

## No fix keeps the other promises

Call the close *exact* if the member hears nothing that is published after the call. These are promised too:

1. A member hears a gapless run of the room's one order, or gets an error.
2. A close delivers what G had accepted before it.
3. A room waits for a dead gateway for about a second at most.
4. A cut of 2 s fails no member.

Cut G off at time 0, for 2 s. Let it accept a message R, and close the member. At 0.1 s let another gateway H publish S.

Until the cut heals, all other gateways see what they would see if G had died at 0. So by 3, H's members have heard S by about 1.1 s, and R has not left G. They hear R later, so by 1 the order has S before R.
By 4 the closed member gets no error, so by 2 it hears R, and by 1 it hears S. So the close is not exact. This assumes nothing about clocks or the design.

## What each cure would give up

| Give up | The cure | What users would get |
|---|---|---|
| 1 | G hands the member R at once, and nothing after the call. | The member lacks confirmed messages that G had yet to hear, with no error, and may hear an R that is then lost. That is a new silent loss. |
| 2 or 4 | The member's stream is reset if any entry of another gateway lies between G's position at the call and the close. | In a busy room that happens with no fault: about one close in nine, at 60 messages a second and a log that takes 2 ms. Each such player misses the match's result. |
| 3 | The log orders a message only once each gateway with a member has said that it has nothing earlier. | Each message takes a round trip to all of them. A dead gateway stops its rooms for over 2 s, and a longer pause fails its members. That breaks 3 at every death, for all members, to mend a close. |

The second is there for any application that prefers it: `Member::reset` cuts a member off at the call. A session's `kick` has one place in the order, and returns only after it.

The other half of K18 is that `ConnectionRef::close` is queued, so the member also hears its own gateway until the worker comes to it. `close_with_members` is exact in that respect.
