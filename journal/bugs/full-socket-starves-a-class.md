# Light flows that filled the socket starved the other classes

**How it showed.** 1,200 talkers who were each just within an even share kept a slow socket full. Rising and heavy flows had no turn for as long as that lasted, 3.7 s in the test, on a worker that was 14% busy.

**Cause.** Classes' shares are of time, and turns are withheld while the socket is full. Light flows came first each time that it had room.

**Fix.** A class that has waited 0.5 s and finds the socket full goes next, ahead of light flows. The longest wait is now 1.0 s, and the players' p99 rose from 13.7 to 17.6 ms.

**Wrong guess.** That rising flows starved heavy ones. Resuming at the class that was cut off left 3.4 s.

**Test.** `at_a_full_socket_those_who_fill_it_wait_and_nothing_is_lost` now also judges the longest wait.
