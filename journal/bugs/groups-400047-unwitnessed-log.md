# A log resumed although another had come and gone on a gateway that nobody saw

**Found by** a fresh seed of `--groups`, 179952641400047, which a model ran. **It is open.** 7b5fbde3 fails it too.

**How it shows.** Of three gateways, 0 and 1 kept a room, and went out. Gateway 2 had just restarted, and 1 gave it a lease as its judge. So it was in alone, began another log of that room, and was killed 100 ms later.
The other two came back and resumed theirs. Their members had no error, and lack whatever gateway 2 had ordered.

**Cause.** A lapsed log resumes on the word of every process in its last view and the present one. [That assumes](../second-copy.md#when-all-keepers-have-been-out) that a gateway which began a log is in one of them.

| Option | Verdict |
|---|---|
| End the log if any listed gateway is in neither view | Not built. In a large cluster one always is, so every short outage would reset all members. |
| Judges say whom they have leased since, and any stranger among those ends the log | The likely cure, since two majorities share a judge. Not built. |

**Tests.** `members_are_told_of_a_log_on_a_lone_gateway_that_died_before_the_others_were_back` is expected to fail, and needs no race: four of five gateways are cut off from each other, and a fifth starts that reaches them all.
It has a message confirmed in a new log, and is killed. If it lives, the members are told: `members_are_told_of_a_log_that_began_on_a_lone_gateway`.

`a_log_does_not_resume_if_another_has_come_and_gone_on_a_gateway_that_nobody_saw` plays the seed, and is expected to fail too. A change of the judges' timing can make that one pass without a fix.
