# Two kinds of half message keep newcomers out

**Found by** a model that tested the memory budget, as a lead. Scripted tests now show both.

| The peer leaves | Why it counts toward the refusals | What leaving it out does |
|---|---|---|
| Exactly one window on each stream | That is what the senders to a paused application do. | Built: the newcomer got in. But of 20 uploads to a paused application, all were then admitted and 9 were ended. With the refusals none is. |
| At most 16 KiB on each of many connections | A connection that holds so little is never evicted. | Not built. Nothing else would bound their sum. With 1 GiB it takes 49,000 connections. |

P5 puts established connections before new ones, so both stay.

**Tests**, in `moorline-core/tests/faults/deaf_peers.rs`. The first kind [has since been fixed](../one-score.md#what-was-kept), by leaving out only what is beyond one window. The second is a limit.
`uploads_to_a_paused_application_keep_newcomers_out_and_none_is_ended` guards against the attempt.
