# K130: held confirmations made a short absence a gap

**Found by** a model, in working out [what held confirmations cost](../rooms-confirmations.md).

**How it showed.** A gateway holds a phone's confirmations for up to 10 s in a silent room, so the phone's position is that old. If the room then turned loud, an absence of a second or two gave a gap.

**Cause.** A resume from before the oldest entry skipped to the head, although all that was gone were the phone's own messages.

**Fix.** A seat remembers its latest unbroken run of messages. A resume from within it skips to the run's end, and hears the rest. Phones already report no gap for a skip of only their own messages. It costs 16 bytes a seat.

**Test.** `a_player_that_has_lost_only_its_own_messages_hears_all_after_them` in `moorline-log/tests/history.rs`, which failed before.
