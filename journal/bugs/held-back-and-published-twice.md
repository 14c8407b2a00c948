# Messages that a relay held back were published twice after an unanswered move

**Cause.** With `moves_unread`, a connection moved with whole messages that its handler had chosen to leave unread. The target published them.
If its answer was lost, so did the source's last calls, under another sender's number. In the test a member then heard its own message.

**Fix.** The case no longer arises. A connection stays while a member's stream has unread bytes, unless its handler has just said, by `Member::await_rest`,
that they are the start of a message. The source can never complete that. The price is that an evacuation drains a relay that always holds a whole message back.
On the handles any unread byte of a member's stream keeps the connection, as it does without the option.

| option | why not |
|---|---|
| Drop what the last calls publish | [It loses them](unread-in-an-unanswered-move.md) if the target is dead. |
| The home takes whichever gateway publishes first | It forgets senders after a minute, a move can be given back later, and the log may be another by then. |
| Stay for any unread byte | A busy publisher's stream nearly always ends in half a message. |
| Take `reserve_window` for that statement | It only ever raises the window, so it does not say what is missing now. |

Unread bytes of other streams may still be offered on both gateways, which is what `moves_unread` asks for.

**Test.** `messages_that_a_relay_holds_back_are_published_once_although_its_move_is_unanswered`.
