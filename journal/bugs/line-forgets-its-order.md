# A connection's record forgot which stream had waited longest

**Found by** seed 8100204517, as `P5 eighth`.

**Cause.** The line of waiting streams is not in the record, and was formed anew in the order of the streams' numbers. What higher priorities leave goes to the stream that has waited longest,
so after each move or take-over the lowest number got it again. The seed reloads its connection about every 8 ms.

**Fix.** The streams draw their tickets by `waiting_since`, which the record has already.

**A wrong guess.** That the overload which began in that very millisecond was to blame. Printing the line at each call showed its tickets starting from 0 again and again.

**Test.** `every_outranked_stream_moves_although_its_connection_keeps_changing_process`, in `streams/troubled_line.rs`. The seed is another run by now, so the fix was also tried at the commit where it failed.

**Left.** Tags and debts still start from zero, which costs a stream one round of the line for each move.
