# `Turn::finish` went ahead of queued posts (confirm-1)

**Found by** a model that tested confirmations.

**How it showed.** A room took a player's `Poster` off its list and then finished the stream. The last line was missing from 100 of 100
streams, each with a clean FIN and `Ok`.

**Cause.** A turn's calls act at once. The post was still in the queue, and was then dropped as one for a stream that had ended.

**Fix.** `finish`, `writer` and `join` first apply what is queued for their stream. That includes the rest of the batch that the worker
has taken already, since a job or a message in that batch may be the caller. A queued post that a member's FIN has passed now resets
the stream, as the manual said.

**Rejected.** Queueing the FIN behind the posts: `finish` and then `close` in one turn would lose it.

**Wrong guess.** At first a writer's stream had its posts pulled forward too, past that writer's queued sends. Two of 8,000 seeds read wrong bytes.

**Tests.** `moorline-core/tests/faults/last_writes.rs`, and the planted bug `fin-passes-posts`.

**Cost.** Not measured. One atomic load in `finish`, one look through each batch, and an allocation for a batch in which a post follows a
call of the application.
