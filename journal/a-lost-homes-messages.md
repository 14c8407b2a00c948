# A lost home's messages

## The problem

When a group's log was lost, every gateway gave up all its unconfirmed messages, and all that those members published later.
[The outside check](outside-check-of-0.2.0.md#last-words-in-a-partition) saw the harm: a member of the *next* log, with no error, lacked messages that were
published after its greeting. Their phone had closed, so nobody was told. A gateway that was cut off lost seconds of messages that no log had ever seen.

## What cannot be saved

Gateways A and B have each sent a message to the home, and have had no answer when it dies. They see the same in three runs:

1. The home had neither message.
2. It gave *a* and then *b* to its own members.
3. It gave them *b* and then *a*.

To deliver both contradicts those members' order in run 2 or 3. It also repeats them for a phone of the dead gateway that has dialled again, which nobody can tell from a stranger.
So a message that was sent to a log, and whose fate its gateway never heard, can be in no other.

| option | verdict |
|---|---|
| Send everything to the next log | Repeats, and two orders. It is a planted bug now. |
| A *prelude*: with their answers to the inquiry, gateways hand in what they sent, and each sender's latest number that they saw. What nobody saw goes to connections that had `GroupLost`, were no further than the survivors, and join again | Built, in about 450 lines, and reverted: "Give members that join again a prelude of a lost log's unconfirmed messages". No phone heard a message twice, and the scripted cut lost nothing. But 8 of 500 seeds broke `group order`. In the four that were traced, a member of the lost log and one that had the prelude disagreed. |
| Rebuild the log from the replicas, with no `GroupLost` | The same two orders. And what a cut-off home confirmed to its own members would be a silent gap for all others. |
| Give nobody an entry until a second gateway knows its place | Sound, and it is replication: two more hops for every message, each of which can linger 2.5 ms of a budget of 10. Not built. |
| Send again only if all the lost log's readers have survived | Sound only if every publisher learns of a new reader before that gets anything, so each join and move would wait for all the group's gateways. It saves no room with a member at its home. Not built. |
| **Give up only what is in doubt, and keep that from being owed to anybody** | Built. |

**The wrong guess** was that repeats were the only trap. The prelude was designed against them, and the simulator found the order.

## The invariant

*Nothing that is published after a log has begun is sent to an earlier one.* A member is owed what is published after its greeting. So all that is
given up with a log was owed only to members of that log, who get `GroupLost`, and its publisher gets an error if it is still there.

- **A seat knows which of its messages it has sent.** The others go to the next log, and so do its later ones. That log has none of its earlier ones, so they follow no gap.
- **A gateway that is in** answers the new home's inquiry before the log begins. The question now names the homes that the asker trusts, which are its view. A replica
  with any other home first attaches again, and so sends nothing until that answers.
- **The inquiry begins again** if a trusted gateway goes out before it has answered, or answers that it sent such a log away and never heard what became of it.
- **A gateway that is out** sends nothing, and attaches anew when it is in again.
- **A home that drops a log says where it ended.** What has not come back by then is as good as unsent. So a cut-off home, and the gateways beside it, lose nothing.
- **A member with unsent messages does not move**, or its two gateways could send them to different logs.

The first version had no second round, and 1,000 seeds passed. Two scripted tests, written from the argument, lost messages: a home that is killed amid its hand-overs, after others have answered
its heir, and a hand-over to a dead machine of which a gateway behind a cut link never hears. A second round in *every* inquiry would be simpler. But each gateway would then walk
all its replicas once for each sibling in every planned replacement.

**Real processes then broke the other half**, that no message is in two logs. A home was paused until it was out, entered again, and was handed the next log.
Messages for the lost one were still in a link to it, and it appended them, behind their sender's later ones. A log that is handed over had heard its readers' ways
at once. It now hears each only after that replica has said that it has gone over. An epoch in each `Publish` would have missed the case where the *same* log leaves and comes back.
3,000 seeds had not shown this, and the first scripted test for it passed without the fix.

So a tenth of the harsh seeds now play *lapses*: a gateway is paused until it is out, and returns while a link to it is still held up. 1,000 seeds with lapses in every harsh one found two more bugs.
One was [older](bugs/late-refusal-of-another-log.md). In the other, a gateway that had *refused* a member kept a copy of its message, heard the log's last word, and sent the copy to the next log behind the member's later ones.
Only a member's present seat may do that.

A gateway that reaches no home for a minute still gives up all that it holds.

## What the simulator found

The rule `unconfirmed kept` lost its two excuses, which were that the two parties shared no log, and that the sender had had `GroupLost`. `heard again` and `loss untold` are new.
In the first 600 seeds:

- **A gateway that woke from a pause sent before it knew that it was out** (2 seeds). A publisher has no clock. So it now only notes its seat, and the
  link's partition reads the clock and sends, when it would have flushed anyway. In one of the two, the gateway was then in again, and still attached to the lost log.
- **A log's last word cleared the messages of a member that had just moved and was still behind** (1 seed), and they were repeated.
- **`heard again` was wrong at first** (2 seeds). It took a stream that was opened after a log began for a member of that log, but a gateway that lags seats it in the old one.

`loss untold` was wrong in one of the next 2,000. The checker looks at the logs every 5 ms, and a phone was greeted before it had seen that phone's log begin.

| Planted bug | Seeds to catch it | Caught by |
|---|---|---|
| A message that a lost log may have is sent to the next | 18 | group order |
| Messages that were never sent are given up with a lost log | 47 | unconfirmed kept |
| A gateway that is out goes on sending to its home | 126 | unconfirmed kept |
| A log's last word clears the messages of a member that is behind | 172 | group order |
| A gateway that is in again trusts its old attaches | 4 | unconfirmed kept |
| A log that is handed over takes what was on its way to an earlier one | 100 | group gap |
| A member moves while its messages are unsent | 1 | group leak |

A gateway that stays with a lost home after it has answered the inquiry survived 1,000 seeds, so that has no patch. Two scripted tests fail with it.

## Cost

Under cachegrind, in a simulated scene of 4 gateways, 48 phones and 12 rooms, the functions of `cluster::groups` took 9,660 instructions for each ordered message before
"Deliver to a group's next log all that its members are owed", and 9,870 after. Time and lock contention on real workers were not measured.

## The last sweeps

At ec5fdf64, 1,750 fresh seeds each of `--groups` and `--moves` passed, from 9200000000. No seed hangs among the 3,000 from 8100000000, whose sweep had once timed out:
at 249119ec all passed, in about 11 minutes on 5 threads of a busy machine.

On slightly earlier code than ec5fdf64, with every seed forced to be harsh and to have lapses, one of 3,000 failed `unconfirmed kept`: 8857. A home was paused with a log that a returning gateway won.
It woke up out, dropped the log, and answered the inquiry while it was still in the asker's view. So there was no second round, and a third gateway sent a message to the lost log
320 ms after the next had begun. Its publisher had code 3. **The invariant needs a gateway that has gone out to answer as a suspect**, as it now does.
`a_home_that_wakes_up_out_has_every_gateway_leave_it_before_the_next_log_begins` plays that seed, which fails without it.
