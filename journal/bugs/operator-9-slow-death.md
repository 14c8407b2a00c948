# operator-9: a killed gateway keeps its port for seconds

**Found by** a model that tested the operator's tools.

**How it showed.** On cores shared with busy loops, a gateway stayed for up to 6.5 s after SIGKILL, and 19 of 40 restarts failed with
"the address is already in use".

**Cause.** A process's sockets close when its last thread has died, and a thread must run to die. One ran at `SCHED_IDLE`.

**Fix, test and cost** are those of [record-1](record-1-freeze-without-bound.md): the thread has the usual priority. A longer wait
for the port would have hidden the failure, and left the phones unserved for as long.
