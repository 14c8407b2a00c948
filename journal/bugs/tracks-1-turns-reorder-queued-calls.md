# A turn's `writer`, `finish`, `join` and `close` broke one thread's order

**Found by** the testers of call orders (tracks-1, tracks-15) and of endings (endings-2), both models. One thread posted even numbers,
and had the handler post the odd ones by `message`. After `Turn::writer` a stream read `28, 30, 29, 31`. After `Turn::finish` it read
`43, 44, 46` and a clean end. `Turn::close` dropped a post that had returned `Ok`, if any message was queued before it.

**The cause.** These calls first apply the queued posts. `apply_posts` took them from behind a message or a closure, which may write
too. `apply_writes` stopped there, and so left the rest to be refused. A message cannot be applied early, since the handler is in a call already.

| option | why not, or why |
|---|---|
| Stop at the message, and do no more | `finish` would then drop accepted posts, and `join` would reset the stream for them. It is right for `writer`, whose calls are queued anyway. |
| Queue `close` like another thread's | The handler would be offered more data after it had closed, as after a failed login. |
| Run the rest of the queue as the handler's call returns | That is in the middle of a read or of a packet. |
| **`finish` and `join` take their place in the queue. `close` begins at once, and what was queued before it still finds the connection open.** | Chosen. It applies only where a write does wait behind such a call. |

**Tests.** The four that use `amid_one_threads_calls`, in `faults/last_writes.rs`, all failed before.
`no_post_passes_a_queued_call_on_its_way_into_a_turns_close` expected the posts to be dropped. It now expects all of them, in order.

**The cost.** One flag is tested for each queued operation, which was not timed. Where a `finish` is queued, the handler's own writes are
still taken until its turn comes, and arrive ahead of the FIN.
