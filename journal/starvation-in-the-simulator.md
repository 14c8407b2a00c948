# The simulator judges starvation and repairs

## The problem

A variant of [the line](turns.md) that reserves nothing leaves streams waiting 3 s in 241 of 2,184 mixes, and passed 4,000 seeds. `P5 progress` excuses a stream
while siblings fill the path, and `P5 turn` bounds only what *one* sibling sends. Any loss waives P1's deadline, which left a repair 2 s, or any time beside busy siblings.

## What was added

| | Planted bug | First seed that catches it |
|---|---|---|
| `P5 eighth` bounds what all siblings together send | `nothing-reserved` | 18 |
| One seed in 59 puts downloads beside requests on ever new streams, in a small window or on a narrow path | `small-window-all-kept-back`, which had survived 5,000 seeds | 1,887 |
| In those seeds a sender that waits never turns to a post | `turn-gives-no-room` | 353, and none of 2,500 without that |
| `P5 repair`: with a gap at the receiver and a working path, something is sent again within three of P1's deadlines | `repairs-wait-behind-new-data` | 480 |

The third row was a surprise. One call in eight was a post, so a starved writer soon posted its bytes, and a backlog cannot miss its turn.

A sweep now prints the share of sends whose deadline was judged: 50% of 4.1 million in seeds 0 to 25,000, all of which pass. `P5 repair` was judged only 1,104 times in them.

## The implementation's constants

`P5 turn` copied the 8,400 bytes that could pass the line. It now allows the 12,000 that `docs/limits.md` lets be accepted beyond the window. The wait for a reordered packet
copied 25 ms and added 15, and is now P1's 50. The 56 stops stay, since `docs/conformance.md` states them. `P5 waste` still knows that a thin flow has at most eight packets in flight.

## A planted bug that seeds cannot catch

`outbox-fills-with-envelopes` once made a worker that only forwarded spin. We guessed that seeds no longer reached that, and added seeds of uploads by a detour, in vain.
Envelopes now go to the outbox for answers, and nothing waits for room in that one. So the bug only grows a buffer, which no rule sees. `an_outbox_that_keeps_nothing_is_not_full` replaces the patch.

## What the new seeds found

Of 8,000 seeds with contention, five failed.

- One was [a debt behind repairs](bugs/debt-behind-repairs.md).
- Three broke `P5 eighth` in a connection window of 1,200 bytes. Debts were paid by priority, and the sevenfold debt to a higher stream took the whole window each time. They now go by age.
- One was the checker's. `P5 turn` forgot a large window after 2 s, while bytes that had been accepted under it were still leaving over a slow path. It now also waits until that many have left.
