# votes-9: with no number left, a new gateway hung in silence

**Found by** a model that tested the cluster's control and its operator's tools.

**How it showed.** Its control thread had ended, and the process waited on with `/healthz` at 200.

**Cause.** The thread's last act overwrote the reason for its end.

**Fix.** The reason is kept, and has its own words. A number that rests is still not given out, since its IDs may be in use.

**Test.** `a_gateway_for_which_no_number_is_left_is_told_so`, which failed before.

**Cost.** None.
