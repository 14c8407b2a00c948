# A log resumed although another had come and gone on a gateway that nobody saw

**Found by** a fresh seed of `--groups`, 179952641400047, which a model ran. 7b5fbde3 fails it too.

**How it shows.** Of three gateways, 0 and 1 kept a room, and went out. Gateway 2 had just restarted, and 1 gave it a lease as its judge. So it was in alone, began another log of that room, and was killed 100 ms later.
The other two came back and resumed theirs. Their members had no error, and lack whatever gateway 2 had ordered.

**Cause.** A lapsed log resumes on the word of every process in its last view and the present one. [That assumes](../second-copy.md#when-all-keepers-have-been-out) that a gateway which began a log is in one of them.

**Fix.** A gateway that was in alone had a lease from a judge that later lets the keeper in, since two majorities share one. A roll keeps a line after its enrolment, so the keeper
already heard of it, and only forgot. It now notes in which of its own terms each process last showed on a roll (`cluster/sightings.rs`). Each that has shown since the copy's term must vouch too.

| What could hide one | Rule |
|---|---|
| The judge has restarted, or a later process has taken the line | Any process that is new since that term ends the log. One that is in could hardly vouch before either. |
| A twin had the line, and the first process has it back | The judge keeps the twin's last entry, and sends it ahead of the present one. 0.2.0 reads that as the history that it is. |
| The judges have changed | A bench that is retired since that term ends the log. |

| Option | Verdict |
|---|---|
| End the log if any listed gateway is in neither view | Not built. In a large cluster one always is, so every short outage would reset all members. |
| Judges say whom they have leased since | Not built. It needs a new field, and a time that both agree on. The rolls say nearly as much. |

**Tests.** `members_are_told_of_a_log_on_a_lone_gateway_that_died_before_the_others_were_back` needs no race: four of five gateways are cut off from each other, and a fifth starts that reaches them all.
It has a message confirmed in a new log, and is killed. `a_log_does_not_resume_if_another_has_come_and_gone_on_a_gateway_that_nobody_saw` plays the seed. Both were expected failures.
`so_are_they_if_it_had_only_been_out_for_long` fails without the further witnesses, and `so_are_they_if_it_was_the_twin_of_a_member` without the twin's entry.
`a_log_resumes_after_an_outage_although_a_listed_gateway_stays_away` is the control.

**Cost.** After an outage, members get code 3 also if a gateway only tried to enter meanwhile and is not back within 1.5 s, if one was added, or if the judges changed. No format changes.
