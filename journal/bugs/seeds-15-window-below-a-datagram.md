# seeds-15: a window below one datagram admits a byte a round trip

**Found by** the simulator (`P5 progress`, seed 400438732676 at `20c7414`). A model traced it.

**How it showed.** A phone with three uploads on a slow cell sent one byte in each round trip, for over 2 s, with nothing in
flight and a window of 3,800 bytes. Two of the three streams did not move at all.

**Wrong guess.** That parked turns had kept the whole window, since the bytes all went to one stream and `parked_max` has a floor
of 1. A print in `Streams::admit` showed that the room itself was 1, before any turn.

**Cause.** An MTU probe of 9,000 bytes was in flight while Keel lowered its window to about three packets of 1,200. The probe's
ACK then raised the datagram size to 9,000. A packet may start only where a whole datagram fits, so the usable window was
`window - 9000`, saturated, plus one. Each ACK of a 50-byte packet grew the window by 25 bytes, so it would have taken 200 more
round trips to pass 9,000. Every controller has a floor of two datagrams, but applies it only when it cuts.

| Option | Verdict |
|---|---|
| Tell each controller when the size grows | The same rule in two controllers, and in the next. |
| Reset the window to the initial one, as RFC 9002 7.2 allows | It forgets congestion that has just been seen. |
| `Recovery::window` is at least two datagrams of the present size | **Chosen.** One `max`, in the one place that reads the window. |

With the default size of 1,472 the window could fall to 2,400, which left 929 usable bytes: slow, but no stall.

**Test.** `a_window_that_was_cut_holds_two_datagrams_once_their_size_has_grown` saw a window of 11,647 for datagrams of 9,000
without the fix. It shows the broken floor, not the stall: three scripts that tried to cut the window below 9,000 during a probe all failed to,
because a probe needs 10,200 free bytes and goes ahead of the data. The seed passes with this change alone.
