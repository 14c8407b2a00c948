# admitted-3: a lone gateway's clean stop left each busy phone with an Unknown message

**Found by** a model that played the known bugs on real programs.

**How it showed.** 40 sessions that spoke every 50 ms had 40 such messages at each stop.

**Cause.** A message that crosses the drain's close is in no log. But the next log cannot say so, and the last has ended.

**Fix.** Only a WELCOME makes a count final. So just before the close, the gateway finishes each room's stream, and answers the next JOIN with WELCOME, its replay and FIN together. The phone takes the rest back, and keeps it for the next log. The close follows the ACK of that, or comes a second later.

| Option | Why not |
|---|---|
| Send the pending fates | The messages in question have not arrived yet. |
| A new frame with the last number | Phones of 0.3.0 end a room at a frame that they do not know. |
| Stop the rooms at the drain's notice | A download can hold the drain for its whole deadline, and the rooms would stand still meanwhile. |

**Test.** `a_lone_gateways_drain_leaves_no_fate_unknown`, in the simulator.

**Cost.** Two more round trips and one more `admit` for each seat, and up to a second more for a connection. A sleeping phone has a FIN to acknowledge, so it holds the close for `close_timeout`.

**What is left.** A phone that is out of reach, or that writes between that WELCOME and its FIN, still has `Unknown`. So does one that the drain's deadline cuts off, and one of a cluster that stops as a whole.
