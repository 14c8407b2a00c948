# partings-3: a closed member hears what another gateway publishes afterwards (open)

**Found by** a model that tested the fixes of [diaries-1](diaries-1-close-passes-a-confirmed-message.md) and [diaries-3](diaries-3-closed-member-hears-later.md), which caused it.

**How it shows.** With 0.2 s of loss, a closed member heard what another gateway published after the close.

**Cause.** The empty entry that ends its feed lands behind all that reaches the home first.

**Why it is open.** No gateway can tell a message that was confirmed just before the close, behind a slow link, from one that was published just after it. Losing the first is worse, so the cure stays.
Only a confirmation that waits for every attached gateway gives both, as in [diaries-2](diaries-2-joiner-hears-a-confirmed-message.md). That was not built. `Member::reset` cuts a member off at once.

**Test.** `a_closed_member_gets_nothing_that_another_gateway_publishes_afterwards` is expected to fail.

**`ConnectionRef::close`** on one gateway has [a limit, and a second call for the other choice](../limits-of-endings.md#partings-3-connectionrefclose-and-later-messages).
