# Messages that an unanswered move took along unread

**Found by** `--groups --seed 78500142`, which fails `unconfirmed kept` at ca56fa6f.

**Two wrong guesses.** That the sender's stream had ended, so that a loss of its seat had nobody to tell: the stream was open.
And that a killed process had published in its last calls: in this seed none did.

**Cause.** The member was full, so its connection left gateway 0 with nine of its messages unread, as `moves_unread` allows. Two gateways were
then restarted, and the move had no answer. Gateway 0 restored the handler for its last calls, with `MoveUnanswered`. That published the nine, and
`mute_places` dropped them.

So the messages were gone, although their packets had been acknowledged and their gateway lived. Nobody could know whether the target had
published them, and unread bytes have no numbers by which the home could tell.

| option | why not |
|---|---|
| Publish them at the source | The target may have, under another sender's number. Members would get them twice. |
| Refuse them with `Full` | They are gone all the same, and last calls are promised room. |
| Say so, and have the rule excuse them | Written, and not taken: it excused the loss even where the target had lasted. |
| Both gateways go on with the member's numbers, and the home drops repeats | A relay publishes all whole messages in one call, so the two would number differently. Numbering bytes would cut a message in two wherever a handler adds a word of its own. |
| The home takes whichever gateway publishes first | A target that was only cut off would lose all that it had acknowledged since. |
| Stay while the member is full | An evacuation would drain exactly the busiest publishers. |
| **Publish before the move, past the limit** | Built. |

## The fix

Just before its record is sent, a member's handler is offered its unread bytes again, and the group takes them as it does in last calls. They
then travel as unconfirmed entries, which both gateways send and the home takes once.

- **It is the last step.** A connection that stays for any other reason is tried every 50 ms, and would pass its limit by a window each time.
- **A member passes its limit once**, and moves with unread bytes again only after it has had room. That holds across gateways, so refusals and
  further moves add nothing. The source of an evacuation has to wait for those confirmations anyway.
- **`mute_places` is gone.** What is still unread was left by the handler's own choice, and `moves_unread` says that a repeat of that does no harm. So what last
  calls publish is delivered, as after any other end.

`moves_unread` could not go: half a message, or an echo that waits for credit, is unread whatever the group takes. Tasks on handles
cannot be made to read within a turn, so their option still means what it says.

`tests/cluster/unread.rs` lost 11 and 17 messages before. It also has a move whose answer alone is lost, an evacuation of a member that is always full, and one amid refusals.

## A killed process ran last calls

The second guess was a fault of the simulator all the same. `Scene::kill` asks `has_confirmed_all` and then drops the workers, whose handlers published what
was unread. They now read nothing during a kill, and no rule has changed for it.

## Seed 7100000574 was the same bug

It failed `unconfirmed kept` at 8e37d971, which is before this fix. A trace there shows `mute_places` for the sender's seat, and then that seat dropping the missing message and ten more.
