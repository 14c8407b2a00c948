# After a suspend on Apple's systems or Windows, a dead connection was noticed late (K60)

**Found by** the model that wrote [the light client](../light-client.md), from reading.

**How it showed.** Never: no real suspend has been run. The worker would sleep out the rest of its timeout, up to a keep-alive of 10 s.

**Cause.** Those systems have no timer here that counts a suspend.

**Fix.** There a sleep with a deadline lasts at most 1 s, and the clock is then read again.

**Test.** None. The change is only type-checked, since neither system can be run here.

**Cost.** One wake-up a second on those systems while a connection is open. Not measured.
