# A new member can hear a message that another gateway had confirmed before it joined

**Found by** a model that recorded a cluster under faults, in 14 of 15 tries with 0.15 s of loss on one link. 0.2.0 does the same, but today's manual promises otherwise.

**Cause.** Where the room has a member already, a newcomer begins at its gateway's head, which can be behind the home's.

**Open, by choice.** The cure is to begin behind an empty entry, as [a close now ends](diaries-1-close-passes-a-confirmed-message.md). It was not built. That entry reaches the home some time after the join,
so the member would miss what other gateways publish meanwhile. A gateway cannot tell such a message from one that was confirmed just before the join, behind a slow link.
A server that joins a phone and then fetches the room's state would so get a gap in place of a repeat, which is worse.
Only a confirmation that waits for every attached gateway gives both, and then any slow gateway delays every FIN.

**Test.** `a_member_gets_nothing_that_another_gateway_had_confirmed_before_it_joined` is expected to fail.
