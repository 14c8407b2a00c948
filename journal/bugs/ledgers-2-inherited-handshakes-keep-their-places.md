# After a deploy, abandoned handshakes no longer made way

**Found by** a tester of limits under load, a model. A gateway bore 4,000 abandoned handshakes a second. After a take-over its table filled, and 27 of 50 good dials were refused.

**The cause.** A crowded partition removes the oldest handshake of a list, to which only its own admissions were added. And the freeze counted as a pause of ours,
which gives every handshake another 3 s.

**The fix.** The commit lists the inherited handshakes, by their deadlines. A take-over's freeze no longer renews their time.

**The test.** `abandoned_handshakes_that_have_passed_still_make_way` failed before.

**The cost.** The commit sorts the handshakes, which was not timed. In a crowded table, the freeze comes out of a handshake's 3 s.
