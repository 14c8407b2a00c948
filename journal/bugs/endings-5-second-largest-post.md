# A stream forgot its second largest message

**Found** by a model that tested the endings of one connection. Seed 9200122096 (known-52, `P5 turn`) is the same bug, as a model that reviewed the transport showed.

**How it showed.** A client posted 300 KB and 250 KB. Once the first had been read, 50 KB more reset the stream with `Overflow`, 15 times of 15, although 256 KiB may wait beside the largest message. In the seed, a download of 54 KB messages was priced as small ones, and took its sibling's turn.

**Cause.** A stream remembered one largest message, chosen when it was posted. Once that had left, those behind it counted in full, and the next small post passed for the largest.

**Fix.** `LargestPosts` keeps each waiting message that no later one is as large as. Their sizes fall, so 256 KiB have room for at most 724, and equal messages need none. They count against the memory budget, and pass in the record, where 0.2.0 skips them.

**Test.** `once_the_largest_message_has_left_the_next_largest_takes_its_place_beside_the_bound`, and the seed. The finder's script and its control pass.

**Cost.** 8 bytes for each stream that has a writer or a backlog. Not timed.
