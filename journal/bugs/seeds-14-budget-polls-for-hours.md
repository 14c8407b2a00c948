# seeds-14: the budget's check passes the cap on events

**Found by** the simulator (`P5 livelock`, seed 3205072332 at `85a09fb`). A model traced it.

**How it showed.** With an idle timeout of 7 hours and a budget of 31,826 bytes, a phone with three connections restarted, and their servers probed on. The run had taken 5.1 million events after 6,064 s.

**Cause.** In two seconds from 3,000 s, the two workers of one gateway took 1,632 of all 1,692 steps. Each woke every 10 ms and took four. That is the period of `keep_to_budget`, which stays awake while a partition holds more than its
share, although a dead phone's bytes never change. So no two ends answer each other for ever, and it would end with the timeout. The transport polls by design, and the cap does not allow for that.

**Wrong guess.** That the probes of dead and long paths had used the events up. They are a dozen lines of trace a second, against some 830 events.

**Fix.** To excuse those wake-ups would have loosened the cap. Now a worker whose last two checks found the same bytes held, by itself and by the endpoint,
sleeps until the next review, which is every 200 ms. Only a review can find that a peer has stopped. A check after such a sleep searches as many connections
and groups as those that it slept through would have. Seed 400438729495 had failed in the same way, with 636,000 checks in 6,373 s, and passes.

**Cost.** If another worker's bytes pass a mark meanwhile, the sleeping one acts up to 200 ms later, where it took 10.

**A second fault in the same trace, which is open.** On a round trip of 1.8 s, an idle connection sent a probe every 1.5 s from each end for the whole run. The first probe timeout is capped at 1.5 s, so each probe leaves before the
last one's ACK, and is then overdue itself. That cap is what [bounds a stall](../progress.md), and no fix was tried.

**Test.** `a_worker_sleeps_while_a_dead_phones_bytes_are_more_…` counted 1,008 rounds in 10 s, and now passes with under 200. `an_idle_connection_goes_quiet_on_a_round_trip_of_two_seconds` is expected to fail.
