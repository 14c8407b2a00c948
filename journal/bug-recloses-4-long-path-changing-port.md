# recloses-4: ticks stall on a long path whose port changes each second

**Found by** a model that tested the fixes to stops and paths. **Open, and not traced.** It has no test yet.

**How it shows.** The stock gateway sends a phone ticks at 20 Hz beside a download, over 1 Mbit/s with a round trip of 600 ms. A proxy gives the phone a new
port each second. Ticks come up to 45 and 56 s apart, and at 10% loss 79 s. `ddf82da` stalls too: 52 and 68 s. With the loss, 3 of 50 phones now end
after about a minute with NO_VIABLE_PATH and a reason that blames the MTU, where `ddf82da` ended none of 38.

| left out | longest gap |
|---|---|
| The download | 4.5 s |
| Half of the round trip, or two of three changes of port | 1.3 s |

**Cause, guessed.** The path is validated for only part of each second, and the same bytes of one stream are abandoned at each change while others get
through. The ending is `end_if_path_is_unfit`, which does not look at packets' sizes before it names them.
