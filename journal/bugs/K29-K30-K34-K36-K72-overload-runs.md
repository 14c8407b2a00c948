# K29, K30, K34 to K36, K72 and K73: faults of earlier load runs (open)

**Found by** earlier runs of the audit and of the referee. A model tried to repeat them, on a host at a load average of 27 to 140 on 20 CPUs. Every run
whose report was read was invalid by the phones' own lag, so none shows a fault to be gone.

| Fault | Repeated as | Result |
|---|---|---|
| K30, halls | `halls`, before and after [paced turns](K24-K26-K27-stalls-past-capacity.md) | **Shows:** 17 and 16 s. Heavy rounds took up to 5.8 s, at about 230 µs a turn. Rooms of up to 512 members are swept as rising, so the heavy get half of the worker. The pace limits only what handlers are offered, and these turns mostly send. |
| The same | A script of 1,200 phones in rooms of 100 to 400 | Did not show: no echo waited over 0.44 s. Its lines are only 24 bytes. |
| K72, K73, bystanders | `bystanders`, before that change | **Shows:** a p99 of 8.7 s, at a load of 54. No fix was tried. |
| K34, K35 | `restart.toml` with their flags, and 15,000 phones in place of 50,000 | Did not show: no message was over 1 s late, and nothing was owed at the end. |
| K29, the starved audit | Two of its plans, `gateway-deploys` and `recorder-restarts`, with quinn's and our phones, at a load of 110 | **Shows in part.** `take-over delay` broke 746 times in 56,614, and those printed were handshakes that never finished. `take-over serves` broke once in 22. No other rule broke, not `progress` or `overload bound` either. Eight servers at once were not run. |
| K36, unexplained stalls | 6,000 phones on one worker, at a load of 60 to 105 | Did not show with 2% loss (1.8 s at most), or after a restart (all back in 3.3 s). At four times the load a wait was 4.8 s, on 0.44 of a CPU. After a pause of 45 s it was 11.5 s, but there the phones' process lagged by 6 s and sent under 1,000 packets a second, so that run shows nothing. |

Side by side at a load of 140, `bystanders` had a p99 of 12.4 s before the change for halls and 14.1 s after, and `quota` 3.0 s on both. Another run of each, after it, showed 24.7 and 15.3 s.

Halls have since been [repeated in a script, and shortened](K30-loud-halls.md).
