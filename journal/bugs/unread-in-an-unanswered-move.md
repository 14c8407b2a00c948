# Messages that an unanswered move took along unread

**Found by** `--groups --seed 78500142`, which fails `unconfirmed kept` at ca56fa6f.

**Two wrong guesses.** That the sender's stream had ended, so that a loss of its seat had nobody to tell: the stream was open.
And that a killed process had published in its last calls: in this seed none did.

**Cause.** The member was full, so its connection left gateway 0 with nine of its messages unread, as `moves_unread` allows. Two gateways were
then restarted, and the move had no answer. Gateway 0 restored the handler for its last calls, with `MoveUnanswered`. That published the nine, and
`mute_places` dropped them.

So the messages are gone, although their packets may have been acknowledged. No FIN confirmed them, `ClusterMessagesLost` counts them, and the handler
is told `MoveUnanswered`. They are the last messages of a member whose gateway is lost, but the rule and `cluster_group`'s documentation did not know this way to it.

| option | why not |
|---|---|
| Publish them at the source | The target may have, under another sender's number. Members would get them twice. |
| Refuse them with `Full` | They are gone all the same, and last calls are promised room. |
| Say so, and have the rule excuse them | Written, and not taken: it excused the loss even where the target had lasted. |

**Open.** A handler that leaves `moves_unread` false never moves with any.

## A killed process runs last calls

The second guess is a fault of the simulator all the same, and is open too. `Scene::kill` asks `has_confirmed_all` and then drops the workers, whose handlers publish what
was unread. That can fail the same rule falsely.
