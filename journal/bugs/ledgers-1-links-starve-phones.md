# ledgers-1: rooms that filled a home's uplink stopped its own phones

**Found by** a model that tested the core and the cluster under load.

**How it showed.** With stock socket buffers, and rooms that offered 1.3 times the uplink, 4 of 4 phones heard nothing for 40 s and timed out.

**Cause.** A blocked socket withheld every phone's turn, but links went on sending into the same queue, so it never emptied.

**Fix.** Links' turns are withheld too. They go first in a round, so they could still take all the room that is freed. After they have sent, the worker's own connections therefore
have the socket for as long as it then stayed full, unless they need less (`worker/link_turns.rs`). Beats leave by the other socket, and are never withheld.
Of the other senders into that queue, stolen sends and spilled answers already stopped at a blocked socket, and a predecessor's resets are one for each of its connections.

**Test.** `neither_its_links_nor_its_own_phones_stop_the_others` in `moorline-sim/tests/members/full_uplink.rs`. Before, a stream waited for all of its 10 s.
In the tester's script (`testbed/known/cases/ledgers/` in 431f07fe) the longest wait fell from 39.9 s to 0.2 s. It is 0.1 s with two workers, 0.3 s on 5 Mbit/s, and 0.2 s in the control. One run each.

**Cost.** The script's rooms carried 1.6 MB/s before and after. Beside phones that fill the socket too, links now get only a share of it.
