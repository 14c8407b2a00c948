# frames-3: after new addresses, a phone times out beside a route by TCP that works

**Found by** a model that tested the fixes of clients and closes. **It is open**, and no fix was tried. The code before dials-11's fix has it too.

**How it shows.** After a narrow Wi-Fi, a flap, a suspend of 2 s and new addresses, only the cellular network's TCP carries full datagrams. 19 of 20 phones timed out, and none in the control.

**Cause.** Untraced. It may be that [no ID is left](../scarce-ids.md).

**Test.** `testbed/known/cases/run frames-3`.
