# A runtime that blocked again and again was never left (handles-5, K59)

**Found by** a model that tested the async handles. The single delay of up to 500 ms was known.

**How it showed.** Twelve calls, one write and 200 ms of computing, over and over. 60 of 60 messages left 200 ms late.

**Cause.** The thread's watch had grown to 250 ms, and asked for one poll in that time. The task's own measure of lateness was averaged
away by the quick polls between blocks.

**Fix.** The watch stays at 15 ms, so a blocked runtime holds the worker for at most 30, within the 50 that accepted bytes may wait.
A worker also looks idle sooner, so after that it stays on its thread for 250 ms, or sparse messages would each move it twice.

**Rejected.** Giving the worker back after one long wait: one message in 2 s would still be late. A long watch that a send cuts short:
ACKs and timers would still wait.

**Test.** `messages_leave_while_a_runtime_blocks_again_and_again`, in the handles' suite.

**Cost.** Up to 67 wake-ups a second while a worker is lent, where there were 4. Traffic with gaps of over 15 to 30 ms is served mostly
from the thread, at [about 70 µs more a request](../worker-as-a-task.md). Not measured again.
