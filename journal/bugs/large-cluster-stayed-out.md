# 400 gateways on a busy machine stayed out after an outage

**Seen.** `testbed/cluster/idle.py` with 400 gateways said that 241 terms had ended. The logs of three more starts, at a load average
of over 100 on 32 cores, showed that everybody had gone out, and in two of them nobody came back. Pausing the judges for 2 s
brought that on at will, with all gateways on 6 cores that others used too. Views never disagreed in the smaller recorded runs, and here
they were not recorded. The simulator charges nothing for the clerk's work, so it could not show it.

**Cause.** Coming in cost far more than staying in, so the overload fed itself.

- After an outage each of the 8 rolls has 400 changes, which is 14 pages. A gateway rebuilt the union of all rolls for each page,
  although it had no view to publish. An answer cost it 140 to 170 µs.
- A gateway that was entering beat every 100 ms, five times as often as a member. A judge that answers late gives no lease, and
  those that give up change the roll again.

**Fix.** A gateway that is out rebuilds the union once a beat, and as it comes in. On a list of over 200, only members repeat their
beats. The size now comes from the list: by the rolls, a cluster that had gone out counted as small, and beat faster.

Measured after the pause, with the `dev` profile, at a load average of 65 to 145. The first and last rows alternated.

| | all in after | datagrams | CPU seconds |
|---|---|---|---|
| Before, 3 runs | never, in the 9 to 20 s that were watched | 733,000 and 797,000 | 57 and 61 |
| The union once a beat, 1 run | 3 s, but 300 went out while they were still starting | 329,000 | 18 |
| Both, 3 runs | 2.5 to 3.3 s | 288,000 to 291,000 | 14.5 to 16 |

The counts are for the 9 s after the pause, or a little longer where the overload held up the script. In two of the runs before the fix, everybody was out before the pause. The slower beat was not measured alone.

**Left.** A member still rebuilds the union for each batch of answers with news, so a start of 400 is dear for those that are already in.
Keeping the union up to date entry by entry would end that.

**Tests.** `idle.py` now times such a recovery. A scripted test counts the beats of a gateway that waits: 16 a second, and 80 before.
