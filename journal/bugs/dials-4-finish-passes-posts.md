# dials-4: a turn's FIN passed the posts behind a queued close

**Found by** a model that tested the clients and connectors. [mends-1](mends-1-join-falls-behind-a-close.md)'s fix caused it.

**How it showed.** With a message, a close and a post in the queue, 660 of 900 feeds ended cleanly without posts that had returned `Ok`.

**Cause.** The finish was put off for that post, and then placed ahead of the close, and so ahead of the post.

**Fix.** Such a finish, join or `writer` fails as on any closing connection. The close came before the post, and the post before the call.

**Test.** `a_turns_fin_or_join_does_not_pass_a_post_that_is_behind_a_queued_close` failed without it. The finder's script and its control passed one run each: none of the 262 feeds that ended cleanly lacked a post.

**Cost.** One more search of the queue, only for a call that must wait.
