# The probe before a failover's dial ate `dial_timeout`, and far phones stopped resuming (mixes-3)

**Found by** a model that tested the fixes to turns and failovers. Both faults came with 536d049, the fix for [clients-20](clients-20-failover-spends-tickets.md).

**How it showed.** 40 phones used `connect_any`, and their server was killed.

| Path and settings | With 536d049 | Without |
|---|---|---|
| 280 ms round trip, `dial_timeout` 400 ms | p90 of 6.2 s to fail over | 2.8 s |
| 120 ms, `dial_timeout` 300 ms, probes dropped | 4.3 and 4.5 s | 2.4 s |
| 280 ms, defaults | 27 of 40 resumed | 40 |
| 400 ms, defaults | 5 of 40 resumed | 40 |
| 10% loss, defaults | 32 of 40 resumed | 40 |

**Cause.** The dial's limit counted from the end of its random wait, but the ClientHello waited up to 300 ms more for the probe's answer, so a live server was passed over.
And there was one probe, with 300 ms to be answered unless the random wait was longer. If it was lost or late, the dial offered no ticket.

**Fix.** 536d049 is undone. The old bug costs a full handshake after a tunnel. The new ones cost seconds, and cost far phones a full handshake with no tunnel at all.

| Rejected, by reasoning alone | Why |
|---|---|
| Count the limit from the ClientHello | It cures only the first fault, and each dead address then takes longer. |
| Wait longer for the answer, and repeat the probe | Far and lossy phones fail over later, and so does everybody whose probes are dropped. |
| Offer the ticket when no answer comes | That is the old bug, with a wait added. |

**Tests**, in `moorline-core/tests/faults/failover.rs`. All three were seen to fail with 536d049, and pass without it.

- `a_failover_gives_a_live_server_the_whole_dial_timeout`: 36 dials failed, and now none does.
- `the_far_phones_of_a_dead_server_all_resume`: 9 of 40 resumed at 400 ms, and now all do.
- `a_dead_servers_phone_connects_after_tunnels_and_resumes_without_them_…` replaces `a_dead_servers_phone_resumes_after_tunnels_…`. It has the same cases and the same 3 s.
  It no longer asks for resumption after a tunnel, and now asks for it when probes are dropped.

No test has the random loss. The finder's script was not run again: the table's last column is the finder's own control, with 536d049 reverted.

**Cost.** clients-20 is open again, with its row in the README, and `a_failover_still_resumes_after_a_tunnel` is expected to fail.
