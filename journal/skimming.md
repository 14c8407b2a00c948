# Skimming a backlog, so that phones of any stack fill their packets

## The problem

[Keeping every datagram](backlogs.md) broke P5 twice where 0.1.0 had not. After 20 s at four times the capacity, 400 slow talkers were normal in 4.6 s, against 1.5. On a budget of 40 KB their streams
waited 6.5 s, against 1.9. Figures are from the scenes of `tests/load` unless they say "real", and ranges are over 2 to 6 shifted starts.
The variants are in the commits "Try ways to skim, and to hear repairs while memory is short" and "Try a handler's time in proportion to the opening".

## Catching up

| Small datagrams are dropped | Spared | In, a second | Normal after, s | Longest wait, s |
|---|---|---|---|---|
| 0.1.0 | | 8,900 | 1.5 | 2.0 |
| Only when the shortest turns miss their pace | The last 3 | 12,400 | 4.6 | 1.0 |
| In a short turn, once a round passes 250 ms | The last 3 | 10,200 | 2.9 | 1.0 |
| The same, with turns of 8 ms in place of 2 | The last 3 | 10,100 | 2.9 | 1.0 |
| The same, with rounds of 0.5 s, or 1.2 s | The last 3 | 12,400, 9,300 | 7.3, 1.5 | 0.8, 1.3 |
| Never, but the last 450 ms wait for the next turn | | 10,200 | 2.5 | 0.9 |
| In a short turn | None | 8,000 | 2.4 | 2.1 |
| In a short turn | The last | 9,000 | 1.8 | 1.0 |
| In a short turn, *and phones use CUBIC* | The last 3 | 7,600 | 1.0 to 1.3 | 1.0 |
| In any turn of such a round that leaves bytes unoffered | The last 3 | 10,700 | 3.4 to 4.0 | 1.0 |
| **The same** | **The last 3, and the 5th, 9th, 17th... from the end** | 8,300 | **0.9 to 1.4** | **1.0** |

We had guessed that fuller turns were the missing half. They gain nothing. **The CUBIC row gave the cause:** Keel counts a run of lost packets as one loss, and puts one loss a round down to its radio,
even when the run is two thirds of its packets. Several runs make it cut its window. We changed the gateway and not Keel, since that also works for phones of 0.1.0.
Longer rounds would have done too, but a stream can need three. The rule for being far behind, and its constant, are gone.

Skimming more broke two things.

- A phone whose port changes every second waited 7.8 s. It loses most ACKs, and as we read it a small window then silences it. Sparing only the turn after a move gave up to 5 s.
  Sparing two rounds gives 0.7 to 1.5 s.
- Requests on new streams took 3.4 to 4.2 s in five starts of six. **That was landed, because the test's own start passed.** The end of an answer counted as something to offer.
  Now only bytes for a reader count, and they take 1.3 to 1.9 s. At twice that rate the longest takes 10.1 to 10.6 s, where backlogs.md has 9.1.

## A small budget

A connection with no memory to wait in heard one datagram a turn, the first, which was seldom the repair. It now also hears any that is over twice as large as the last that it heard.

| Longest wait on 40 KB, s | |
|---|---|
| Only if none of its datagrams waits | 5.3 to 5.4 |
| Ahead of those that wait | 2.3 to 2.8 |
| That, and a backlog no longer limits what may wait | 2.4 to 3.2 |
| **After opening the few that wait** | **1.9 to 2.5** |

| 30 s: longest wait, s | 0.1.0 | Before | Now |
|---|---|---|---|
| 1 MiB, 4 times the capacity | 3.1 | 6.3 | 2.2 to 2.4 |
| 2 MiB | 3.5 | 4.6 | 2.1 to 2.2 |
| 4 MiB | 2.1 | 2.4 | 1.3 |
| 8 MiB, 6.4 times | 5.9 | 8.8 | 4.7 to 6.1 |

The last row is still a breach. Two older tests are narrow too: in one start of four, all phones' change of network at six times the capacity takes 3.18 s with or without skimming,
and the mass move's longest wait is 3.12 s with it and 2.88 without.

## Real sockets

4,000 quinn phones echo and talk in small rooms, and surge for 12 s. Four gateways share one core, so that each has a quarter and all meet the same noise. With a core each, a busy machine hid every difference.
Each cell has three runs or more, and the generator lagged by 10 to 30 ms. "Now" lacks only the fix for requests above.

| Sent a second | 0.1.0: delivered, and p99 | Before | Now |
|---|---|---|---|
| 35,000, about 1.2 times the capacity | All, 0.37 to 1.6 s | All, 0.23 to 0.58 | All, 0.22 to 0.56 |
| 60,000 | 67 to 87 thousand, 1.7 to 6.4 s | 73 to 86, 1.3 to 10.7 | 56 to 83, 1.4 to 7.8 |
| 110,000 | 67 to 89 thousand, 9.3 to 10.2 s | 38 to 41 and once 150, 12.0 to 13.0 | 48 to 72, 10.3 to 12.0 |

**From twice the capacity we still deliver up to 28% less than 0.1.0,** and are normal up to 2 s later. At 110,000 neither is normal in 2 s: it takes 4 to 5 s, and now 4 to 7.
Where a socket overflowed heavily, more was delivered, and some phones were still 16 s behind long after.

The simulator charges nothing for opening, which is much of a real turn. So the shortest turns paid to open everything and then offered 48 bytes. A handler now has twice the time that opening took.
Alone, that took 52 to 64 thousand to 61 to 75 at 60,000, and 32 to 39 to 47 at 110,000. A profile is flat. We would next drop before copying, as 0.1.0 did, and give opening a price in the simulator.

## Where a backlog meets an ending

300 quinn phones wrote numbered messages to a server of two workers, whose handler logged each offer. Streams ended by FIN or reset, and either end closed. Twelve runs combined a slow handler, a receive rate
or a budget of 1 to 2 MB with drains, shutdowns, moves between workers and take-overs. In some 19,000 streams every message came once and in order, and every stream whose FIN was acknowledged was read whole.
A planted gap was caught. Three unfinished streams had no ending in the server's log when it was killed, 3 s after their phones had left, and we did not trace them.
The runs came before the fixes of the speed, of long messages and of requests. They did not cover moves between gateways or the async handles.

They found [two ways in which a whole backlog was offered at once](bugs/backlog-offered-whole.md), and a restart under quinn phones found [a worker's speed near zero](bugs/uptime-as-first-period.md).
With 150 µs a message and up to four streams a phone, waits were still 4.5 to 8.8 s after the fix for FINs, which is not traced.

## What this did not fix

The loads of `testbed/known`, twice each on a busy machine, in runs that the generator called invalid. The mass move was not run.

| Longest wait, s | 0.1.0 | Before | Now |
|---|---|---|---|
| `halls` | 3.4, 3.2 | 5.1, 5.1 | 4.2, 4.0 |
| `quota` | 19.2, 19.6 | 20.3, 20.5 | 19.9, 21.1 |
| Its streams that counted as stalled | 141, 138 | 152, 166 | 148, 1,200 |

Some streams waited out the whole quota in every build. Neither that nor the 1,200 is traced.

[A later look](cost-of-being-behind.md) traced the quota and the slow handler, and narrowed when a turn skims.
