# Which releases take over from each other

**The problem.** Version 1 had no answer to its commit, and lacked fields that later fixes needed. Serving it took a second path through
the successor, a wait in the freeze for phones' ACKs, a SIGHUP in the gateway, eight caveats in the manual and five known issues. Three of
those lost data, in code that had been released and so could not be fixed. 0.1.0's handles can lose data too: they stop a task wherever it is.

**Now.** A release speaks with the one before it and no older one. On the handles it does not speak with 0.1.0 at all.

| question | options | chosen |
|---|---|---|
| How does a new listener refuse 0.1.0? | Offer only version 3 in its hello, or offer 2 and refuse the answer. | The second. 0.1.0 would say only which numbers differ. This way both logs say "drain". The offer costs the old server nothing. |
| How does a successor explain version 1's refusal? | Claim to read version 1 and refuse the offer, or add advice to the old server's text. | The second. A hello should be true, and that text is released, so it cannot change. |
| Which listeners are refused? | Only those with `carry_over`, or all. | All. Without it nothing passes anyway, but 0.1.0 tells of the hand-over while tasks still hold confirmed bytes. One rule is also easier to follow. |
| What does 0.1.0 get of late publications? | Nothing, or close every handler that does not save before the freeze. | Nothing: `publish` gives `Full`, and `is_complete` is false. Closing first would cost those connections in a roll-back that then fails, and would still miss the handlers that 0.1.0 declines. |

A 0.1.0 program on the handles whose successor is on handlers is not recognised, since its offer does not say. Its tasks are told to go on, as before.

## Seen for real

ddf82da was built once, and each program was given the other as its successor. Both times the successor exited with 1, and the old gateway
echoed on. The error was "the running server writes versions 1 to 1, and its successor reads 2 to 2. Only neighbouring releases take over
from each other, so go by way of those between, or drain", or its mirror.

A gateway of 0.1.0 was then replaced six times, 5 s apart, by this release and by 0.1.0 in turn, with 3 and 2 workers in turn. Each load played
`harbor.toml` at 10,000 phones for 36 s, with reset keys rotating every 7 s, key updates every 200 packets and 100 moves a second.

| phones | messages | wrong, stalled, hung, closed or reset | handshakes that failed | freezes | worst delay |
|---|---|---|---|---|---|
| The referee, on quinn | 1,586,967 | 0 | 0 of 13,551 | 15 to 45 ms | 444 ms |
| 0.1.0's `moorline phones` | 1,630,048 | 0 | 0 of 13,594 | 16 to 40 ms | 170 ms |
| This release's | 1,629,761 | 0 | 0 of 13,492 | 13 to 44 ms | 141 ms |

That is one run each, in the `quick` profile. The host's load was over 100 on 32 cores, and each generator marked its own timing as invalid,
so the times say little. No connection had to be closed for going back: the drain's notice is only ever sent by the server, so 0.1.0 need not know it.
One that does not fit is closed just before the freeze, while handshakes are held, so that its phone's next dial reaches the successor.

## What CI checks without those programs

| claim | test |
|---|---|
| What 0.1.0 wrote is imported, its gateway's handlers included | `a_successor_imports_what_version_2_wrote`, on a recording |
| What is written in version 2 carries live streams of every kind | `every_kind_of_stream_passes_in_the_version_of_0_1_0`, whose relay gives a successor 0.1.0's hello |
| The offer and the gateway's handler bytes that we write are 0.1.0's | `the_offer_and_the_handlers_bytes_for_0_1_0_are_as_that_release_wrote_them`, against the same recording |
| The refusals, each way | `src/tests/take_over_versions.rs`, which plays the other process |
