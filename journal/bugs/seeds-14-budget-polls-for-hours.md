# seeds-14: the budget's check passes the cap on events (open)

**Found by** the simulator (`P5 livelock`, seed 3205072332 at `85a09fb`). A model traced it.

**How it showed.** With an idle timeout of 7 hours and a budget of 31,826 bytes, a phone with three connections restarted, and their servers probed on. The run had taken 5.1 million events after 6,064 s.

**Cause.** In two seconds from 3,000 s, the two workers of one gateway took 1,632 of all 1,692 steps. Each woke every 10 ms and took four. That is the period of `keep_to_budget`, which stays awake while a partition holds more than its
share, although a dead phone's bytes never change. So no two ends answer each other for ever, and it would end with the timeout. The transport polls by design, and the cap does not allow for that.

**Wrong guess.** That the probes of dead and long paths had used the events up. They are a dozen lines of trace a second, against some 830 events.

**Not fixed.** To excuse those wake-ups would loosen the cap. The fix is for a worker to sleep longer while nothing has changed, which touches eviction, and was not tried.

**A second fault in the same trace.** On a round trip of 1.8 s, an idle connection sent a probe every 1.5 s from each end for the whole run. The first probe timeout is capped at 1.5 s, so each probe leaves before the
last one's ACK, and is then overdue itself. That cap is what [bounds a stall](../progress.md), and no fix was tried.

**Test.** `a_worker_sleeps_while_a_dead_phones_bytes_are_more_…` counts 1,008 rounds in 10 s. It and `an_idle_connection_goes_quiet_on_a_round_trip_of_two_seconds` are expected to fail.
