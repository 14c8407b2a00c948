# A cluster that stops beside a silent gateway

## The problem

When all gateways stop, the logs end with them. A gateway that is silent just then may be dead, or cut off with messages that had no answer.
Some of those may be in the log, and may have been heard. Two bugs came of that:

- The last copies waited for the silent gateway until their deadline, 25 s by default, although it was nearly always dead.
- If it was only cut off, and for longer than that, it gave its messages up (vigils-2): 116 in a scripted room. They could go to no other log, since nobody knew which had been heard.

We had called the second a limit, because nobody can tell a dead gateway from one that is cut off. That is true, but nobody needs to.
The cut-off gateway still has its messages. It lacks one number for each shard: how far the log had got in its queue.

## The options

Only the last was built.

| Option | What is wrong with it |
|---|---|
| Wait for ever | A dead machine blocks every stop of the cluster. |
| Send everything again to the next log | A phone that has dialled again hears a message twice. |
| Each copy writes its whole state to its disk, and resumes as the same process | It would save the rooms too. But a machine that does not return then strands its shards, after a clean stop. |
| Each leader writes those numbers to its own disk | It needs no majority, but a second stored format, and a gateway must gather them from disks that may never return. |
| **The plan keeps those numbers** | Chosen. The plan is stored already, and rows reach every gateway. |

## How it works

1. A gateway reports when it has finished: it is leaving, has no phones, and has nothing unconfirmed.
2. If all that are heard have finished, and a member is silent, the planner *seals* every row. A leader takes no commands in a sealed epoch.
3. Once it has applied its whole log, which holds all that any earlier leader can have committed, it reports the log's *end*: each gateway's offset.
4. The planner *closes* the row, if that epoch still stands. The row has no copies then, so their gateways exit. A gateway that turns up before that unseals the rows, and the report is void.
5. Later rows carry the end for as long as a process of that time is a member. The gateway that was cut off gives the next log each message from its offset on.

Its members still get code 3, since their log has ended. A player's message is not sent again, as the player may have given it to another gateway.

Three, and five, simulated gateways beside a dead one now stop within 3 s, where they took their whole deadline of 30 s.

Since then, [a stop waits 31 s for a silent gateway](stopping-beside-silence.md), and the rule below has become stricter.

## What is left

Closing needs a majority of the voters. Without one, copies wait until their deadline. If all three copies of a log are leaving then, and some member has not said
that it leaves too, they outstay it: stopped together behind a cut, they had lost 76 messages of a phone on the other side. One that was killed among them still makes the log's end unknown.
