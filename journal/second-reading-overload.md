# A second reading of the tests that routes, turns and the overload work changed

Each was read by somebody who had not written it. Tests that only lost their `should_panic` are left out.

## Refused

| Change | Why |
|---|---|
| P1 was to count over 56 stops at once as trouble on the path | That is a weaker promise. The known issue and its test stay. |
| A room's checker was to excuse a reset once the room says two fifths of a window in a round trip | The arithmetic gives a half. With that, 3 of 1,600 busy rooms failed, which led to a real fix: credit by quarters. |

## Agreed

| Change | Why |
|---|---|
| A reset's 50 ms run from its reading, if noise lay ahead of it in the socket | A socket is a queue. The rule already said so for noise that was still coming. |
| A late writer's turn is 200 bytes, not 1,800, and `P5 turn` allows 12,000 bytes, not 8,400 | Both were the old code's constants. The second is now the manual's figure, and two new rules judge starvation. |
| Three load tests have other loads, or no longer require drops | The old loads failed only the check that the worker was overloaded enough. With budgets that force drops, streams did stall or stop, which is [a bug](backlogs.md). |
| A transfer whose batches are dropped has 2 s, where its first draft had 1.17 | The test that it replaces allowed 30 s. |
| An eager member's room may be 1 s behind after 20 s | The member used to be reset. The other cases of that test allow no delay. |

## Agreed as limits, though they are choices and not physics

Their expected failures became tests of what [the limits](../docs/limits.md) say. The behaviour is unchanged.

- Unread streams can pass the memory budget, and many small or short-lived holders can keep newcomers out. [The scheme that was to end this](one-score.md) did worse.
- A long message waits for a shrinking log, and only a `Member` keeps its place in a group's line through a deploy.
- A stop costs another stack's upload a round trip, and a close may have to stop its stream. Both follow from never confirming discarded bytes.

## Looser, and not agreed

- [An evacuation test was changed after it failed](bugs/record-waits-for-the-window.md).

## Judged later

| Change | Verdict |
|---|---|
| A reordered packet counted as trouble for two round trips and 50 ms | **Restored to 40.** A sender waits two round trips and 25 ms at most, so nothing needed the other 10. |
| `P5 turn` remembers a peak window until that many bytes have left | Agreed. P1 forbids holding back accepted bytes, and on a slow path they outlast 2 s, so the old rule failed right behaviour. |
| A quarter of the groups' planned seeds became overloaded ones | Agreed. The other planned seeds keep their loss and their idle timeout. The new ones delay links by up to 2.5 s, which none did before. The cost is that a sweep needs a third more seeds for as many planned ones. |
