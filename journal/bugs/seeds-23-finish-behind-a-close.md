# The checker awaited a FIN that a close had refused

**Found by** [a sweep](seeds-22-answered-close-lingers.md), and traced by a model. Seeds 179952910036260 and 179952910236705 failed `P1 given up`. The transport was right.

**How it showed.** A closing server stopped a stream with a caveat, and its client heard of that when it had every byte of the other half, but no FIN.

**Cause.** The server's application had called `Member::finish` after `close`. That call cannot refuse, so the checker took the stream for finished. But a close refuses a later FIN,
which could pass off a part as the whole. So none was owed, and the server rightly sent a plain stop.

**Fix.** Once an application has closed, the other half has come if all has that was accepted before the close, and all that has left since. Two other rules already judged so. A drain's close is judged as before.

**What is left.** In the first seed the plain stop was the application's own `stop`, which is told at once. Had that overtaken the bytes, the rule would have failed wrongly. No seed has shown that, so it has no excuse.

**Tests.** Both seeds are in `failed_seeds.txt`. The planted bug `early-stop-told-at-once` is still caught by this rule, at seed 685.
