# known-1: phones' messages were lost if one keeper died while the other was away

**Found by** a model that read the documents for admitted losses.

**How it showed.** In a scripted room of five phones, a kill of one keeper and a pause of the other lost 69 to 75 acknowledged messages.

**Cause.** The keeper that came back could not know whether the dead one had gone on without it, so it dropped its copy. Nobody was left to say what had been given.

**Fix.** It keeps the copy for 5 s as an *orphan*, and answers with that caveat. The gateway that holds the message can often lift it. The dead keeper gave nothing more without a third, and had that stayed in, the log would not be lost.
So the orphan is whole if the asker has stayed in, and has seen only these two go since the home last served it (`replica/aside.rs`).

The other way was to have every gateway recall which logs it has kept. That needs a second bounded memory, and a way to tell what that has forgotten.

**Still lost.** If both die, or a third gateway goes before the dead one is back or off the list, or the message's own gateway was out, or 0.2.0 runs. If the dead keeper had members, what both keepers had counts as heard.

**Tests.** `phones_lose_no_message_if_one_keeper_dies_while_the_other_is_paused`, whose four cases failed before. `a_keeper_that_was_struck_off_has_no_message_given_twice` guards the caveat.

**Cost.** Such a copy stays in memory, and its gateway in the cluster, for up to 5 s more. Not timed.
