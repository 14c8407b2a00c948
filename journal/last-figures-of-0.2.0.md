# 0.2.0's capacity, measured once more

[The last pass](figures-of-0.2.0.md) ended several searches before a load had failed. This one went on from there.

`1842646f` ("new") ran beside `20c7414` ("old"), both from `cargo build --release`, under the referee on the virtual wire, on an otherwise idle 32-vCPU EPYC guest. Old used `xdp`, and new `xdp-both`.
**New still had [the change for short backlogs](short-backlogs.md), which was then reverted for breaking P5.** It acts only on a worker that is behind, so the release may hold less near its limit,
most likely on `mix-requests`. Two later changes to the scheduler under overload were not timed either.

| thousands of phones: the most that held once | old | new | ratio | last pass | target |
|---|---|---|---|---|---|
| `harbor`, AF_XDP, 2 workers | 44.5* | 60.4 | 1.36 | 1.42 | 2.0, **missed** |
| `harbor`, sockets, 2 workers | 34.4* | 37 | 1.08 | 1.19 | 1.4, **missed** |
| `mix-large`, 1 worker, as are the rest | 8.8* | 12.3* | 1.40 | | 1.6, **missed** |
| `mix-requests` | 9.5 | 17.5* | 1.84 | | 1.6 |
| `mix-streams` | 12.1* | 18 | 1.49 | | 1.6, **missed** |
| `mix-rooms` | 10.3 | 20.4* | 1.98 | | 1.6 |
| `mix-ticks` | 13.5 | 18 | 1.33 | | 1.6, **missed** |
| `mix-uplink` | 8.4 | 12.6 | 1.50 | | 1.6, **missed** |
| `mix-heavy-tail` | 12.6* | 18.4 | 1.46 | | 1.6, **missed** |

\* No higher load was tried. On `harbor` that is so for old alone, whose p99 there was 7.1 and 9.8 ms, so those two ratios may be a little lower still.

**The machine probably moves these more than the code since the last pass does.** The guest waited 135 s for its host in old's first turn, 16 s in new's, and under 5 s in each later one. A message's cost fell by up to a fifth from the first turn to the last.
Loads that failed early held later. New's mean CPU for a message on `harbor` was 1.44 times less than old's by AF_XDP, and 1.19 times on sockets, each near its own limit.

## Every run

The releases alternated, for three turns each. Four or five runs of 30 s went at a time, on separate cores. The load rose 5% after a run that held and fell 5% otherwise, or 10% from a full core.
A run shows thousands of phones, `+` if within budget, and p99/p99.9 in ms. A bar parts the turns.

```
AF_XDP old      40.4- 12/24, 36.6+ 3/11 | 38.5+ 3.1/7, 40.4+ 3.6/5 | 42.4+ 5.8/10, 44.5+ 7.1/10
AF_XDP new      57.5- 16/35, 54.8+ 2.9/4 | 57.5+ 3.8/14, 60.4+ 7.7/14 | 63.4- 39/97, 60.4+ 3.9/8
sockets old     31.2- 11/21, 28.3+ 3.2/10 | 29.7+ 3.6/5, 31.2+ 5.4/8 | 32.8+ 8.2/11, 34.4+ 9.8/13
sockets new     37- 15/26, 33.6+ 3.4/8 | 35.2+ 5/8, 37+ 5.8/7 | 38.8- 11/14, 37+ 5.8/8
large old       8.4- 98/199, 8+ 5.4/19 | 8.4+ 5/9 | 8.8+ 5.8/10
large new       12.3 no result, 11.2+ 3.8/6 | 11.7+ 4.1/9 | 12.3+ 4.2/7
requests old    10- 11/38, 9.5+ 3.5/19 | 10- 3.2/52 | 9.5+ 2.6/5
requests new    17.5- 3779/7913, 15.9+ 2.6/4 | 16.7+ 2.7/4 | 17.5+ 3.7/22
streams old     11.5- 51/123 | 11+ 2.6/4, 11.5+ 2.7/4 | 12.1+ 2.9/4
streams new     17.1+ 2.4/4 | 18+ 7.1/29, 18.9- 15/47 | 18+ 2.6/4
rooms old       10.3+ 8.3/14 | 10.8- 10/17 | 10.3+ 7.2/12, 10.8- 10.4/15
rooms new       19.4+ 7.7/12 | 20.4- 10.2/14 | 19.4+ 7.6/10, 20.4+ 9.7/16
ticks old       12.9+ 4.6/10 | 13.5+ 3.8/11 | 14.2- 31/80
ticks new       17.1+ 3.2/9 | 18+ 2.2/4 | 18.9- 32/45
uplink old      8.4- 36/101 | 8+ 2.2/12, 8.4+ 2.1/3 | 8.8- 18/75
uplink new      13.2- 25/83 | 12.6+ 2/3, 13.2- 2.4/55 | 12.6- 41/174
heavy-tail old  12+ 7.7/28 | 12.6- 26/120 | 12+ 2.7/6, 12.6+ 6.8/11
heavy-tail new  17.5+ 8.8/14 | 18.4+ 3.5/6 | 19.3- 36/61, 18.4+ 3.7/8
```

The 77 runs with a result were valid and kept their promises. The other may have passed its limit of 54 s, as a collapse would. Its log was not kept.
**`mix-requests` collapsed once**, to a p99 of 3.8 s at a load that it later held. So the change for short backlogs had not removed that cliff.

## The release itself

The same staircases ran once more on the final code, f351dc03, beside 20c7414. This time both releases reached a load that failed.

```
AF_XDP old      42.4+ 9.3/27, 44.5- 29/59, 42.4+ 4.4/6 | 44.5- 10.1/24, 42.4- 28/46, 40.4+ 4.8/8 | 42.4- 38/97, 40.4+ 6.5/10, 42.4+ 5.4/9
AF_XDP new      57.5- 41/79, 52.2+ 3/9, 54.8+ 2.5/4 | 57.5+ 9/20, 60.4- 42/79, 57.5+ 6.2/9 | 60.4- 68/112, 54.8- 44/77, 49.7+ 2.3/3
sockets old     32.8- 17/26, 31.2+ 5.1/7 | 32.8- 10.5/20, 31.2+ 8/11 | 32.8+ 8.2/11, 34.4- 38/60
sockets new     37- 22/29, 33.6+ 4.1/7 | 35.2+ 5.4/7, 37+ 8.9/11 | 38.8- 38/55, 35.2- 11/20
large new       11.7 no result | 10.6+ 3.3/6 | 11.1+ 4.8/8
requests new    16.7+ 3.8/11 | 17.5- 535/934, invalid | 16.7- 1446/2703
streams new     17.1+ 2.3/3 | 18- 136/231 | 17.1- 106/204
rooms new       19.4- 11/19 | 18.5+ 8.4/12 | 19.4+ 9.2/14
ticks new       17.1+ 2.4/12 | 18- 40/71 | 17.1- 23/42
uplink new      12.6- 53/146 | 12+ 1.9/3 | 12.6- 138/227
heavy-tail new  17.5- 11/37 | 16.7- 26/87 | 15.9+ 6.2/31
```

Taking the most that two runs held, **`harbor` is 57,500 against 42,400 by AF_XDP, or 1.36 times, and 35,200 against 31,200 on sockets, or 1.13.** The manual has these. No run with a result broke a promise.

**The turns were not alike.** By our mistake, old's checkout lacked the mixes' files, so its mixes never ran, and its `harbor` had the machine half idle. The guest waited 1, 4 and 1 s for its host in old's turns,
and 18, 3 and 95 s in new's. That favours old. So the mixes keep the ratios of [the first pass](figures-of-0.2.0.md), although three of them held 5 to 9% less here. We cannot say whether the host or the code did that.
