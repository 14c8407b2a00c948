# The published figures of 0.2.0

The manual's figures came from [several builds and disturbed runs](speed-of-0.2.0.md), and six mixes' capacity had never been searched for. This is one pass over them, on one commit.

`972d9614` ("new") ran beside `20c7414` ("old") and `gateway-quiche`, all unguided with fat LTO, under the referee on the virtual wire, on an otherwise idle 32-vCPU EPYC guest. Every run measured 30 s.
**Commits after `972d9614` were not timed.** They include changes to the scheduler under overload. No run of either release broke a promise.

## Against the targets

| | target | measured | |
|---|---|---|---|
| `harbor`, AF_XDP | 2.0 times the phones, 6 times quiche's | 1.42 and 4.5. With `xdp`, 1.28 | **Missed** |
| Sockets | 1.4 | 1.19 | **Missed** |
| Other mixes | 1.6, on 2 workers | 1.33 to 1.88, on 1 worker | **Missed on five of seven** |
| The handles | 85% of the phones, 6 KB, nowhere behind quinn | About 80%, 9.5 KB, behind in five cells of eight | **Missed** |
| Median delay, handshakes, downloads, delay under loss | None 5% worse | At worst 4% | Met |
| Memory as the ramp ends | The same | `mix-requests` +13%, `harbor` +7%, `mix-ticks` +5%. At the run's end none is 5% worse | **Missed** |
| Packets | The same | Phones send 6% more on `mix-rooms`. Both ways together, at most 1.4% more | Borderline |

## Phones held

One or two probes of 5 s chose the first load. It then moved in steps of 5%, and the highest that held was repeated. Three runs of 2 workers went at a time, or five of 1, taking turns from one queue.
A run shows thousands of phones, its verdict, the cores' busy share, and p99/p99.9 in ms. `+` is within budget, `-` over it, `B` a broken promise, and `?` invalid because of the referee.

```
2 workers
harbor old xdp       34.9+ 84% 2.58/4, 36.7+ 87% 3.38/15, 38.5+ 90% 3.66/11, 40.4+ 91% 4.36/10, 40.4- 89% 4.94/55, 40.4+ 84% 4/6
harbor new xdp-both  49.6+ 84% 2.33/3, 52.1+ 87% 2.84/18, 54.7+ 88% 2.73/4, 57.5+? 92% 9.91/23, 57.5+ 85% 3.29/5, 57.5+ 80% 2.83/4
harbor new xdp       46.8+ 85% 2.73/14, 49.2+ 87% 3.4/20, 51.6+ 89% 3.68/6, 54.2- 93% 10.3/21, 51.6+ 87% 2.75/4
harbor old sockets   26.9+ 88% 3.13/6, 28.3+ 89% 3.06/4, 29.7+ 91% 3.98/7, 31.2+ 93% 6.53/10, 31.2+ 89% 5.98/8, 31.2+ 84% 3.31/5
harbor new sockets   31.9+ 86% 2.77/5, 33.5+ 89% 3.52/9, 35.2+ 90% 5.05/9, 37+ 93% 8.65/11, 37+ 91% 8.75/13
harbor quiche        14B 91% 209/508, 12.7+ 78% 2.1/6, 13.3B 78% 2.11/4, 12.7+ 74% 1.79/3, 12.7+ 72% 1.8/4
1 worker, old by xdp and new by xdp-both
large old            8.8- 92% 314/534, 8+ 80% 4.17/15, 8.4- 86% 36.7/74, 8+ 75% 5.11/16, 8+ 79% 4.39/10
large new            12.9- 88% 80.6/202, 12.2- 84% 6.14/51, 11.7+ 76% 3.54/5, 11.7+ 76% 3.92/16, 11.7+ 75% 3.65/6
requests old         9.5+ 80% 2.66/3, 10.5- 84% 14.6/123, 10+ 80% 2.98/5, 10- 83% 27.7/184, 10+ 78% 3.19/5
requests new         17.6- 95% 1444/2613, 15.9+ 76% 2.4/4, 16.7+ 82% 2.84/8, 16.7+ 79% 2.8/11, 16.7+ 80% 2.75/8
streams old          12.7- 89% 108/209, 12.1- 88% 102/232, 11.5+ 81% 2.84/5, 11.5+ 80% 3.51/5, 11.5+ 77% 3.62/9
streams new          20.8- 97% 1231/2063, 18.9- 86% 122/198, 18- 84% 217/428, 16.3+ 74% 2.15/3, 16.3+ 71% 2.1/3
rooms old            10.3+ 60% 7.82/13, 11.3- 66% 10.8/17, 10.8- 64% 10.1/15, 10.3+ 58% 7.84/12, 10.3+ 57% 7.33/11
rooms new            22.4- 83% 15.6/23, 21.4- 80% 12.8/18, 20.3- 75% 12.1/23, 19.4+ 70% 7.53/11, 19.4+ 68% 7.12/10
ticks old            12.9+ 87% 2.07/3, 13.5- 91% 15.4/30, 12.9+ 83% 2.14/6, 12.9+ 81% 2.35/7, 13.5+ 83% 4.89/7
ticks new            16.2+ 81% 1.78/4, 17.1+ 88% 9.73/27, 17.9- 90% 29.2/65, 17.1+ 81% 1.89/3, 17.1+ 81% 1.86/3
uplink old           8.8- 85% 67.3/181, 8.4+ 79% 2.23/4, 8.4+ 76% 2.22/18, 8.4- 70% 35/166, 8.8+ 75% 2.12/3
uplink new           12.6+ 81% 2.2/10, 13.9- 88% 69.2/132, 13.3- 85% 32.6/145, 12.6+ 77% 2.32/7, 12.6+ 76% 1.86/2
heavy-tail old       11.4+ 84% 2.81/5, 12+ 86% 3.77/8, 12.6- 91% 85.4/155, 12+ 79% 2.63/4, 12- 84% 22.2/59
heavy-tail new       18.4- 90% 50.8/126, 17.5+ 89% 8.05/12, 17.5- 80% 26.1/78, 17.5+ 79% 2.43/4, 18.4+ 78% 3.67/10
1 worker, sockets
requests quiche      5.9B 87% 1018/2910, 5.4+ 74% 2.07/5, 5.7B 80% 52.7/76, 5.4+ 75% 1.91/3, 5.4- 69% 25.7/47
harbor new, handles  13+ 85% 3.22/4, 13.6+ 85% 3.5/8, 14.3+ 90% 4.98/14, 14.3+ 81% 4.2/6, 14.3+ 89% 5.05/10
harbor new, handlers 17+ 87% 3.54/10, 17.9+ 87% 3.96/6, 18.8+ 90% 8.94/17, 18.8- 88% 11.3/27, 18.8- 91% 11.2/22
```

- **Four of the searches on 2 workers, and the handles', ended before a higher load had failed.** Those figures are lower bounds, for both releases. CPU at equal load suggests 1.35 times by AF_XDP and 1.12 on sockets.
- The guest waited 82 s for its host during the runs on 2 workers, and 41 s during the others. The same load took up to an eighth less CPU in a later run.
- quiche's broken runs had 1 to 11 stalled streams, and one had 10 unexpected closes. At 13,300 phones one stall was its only fault, so by delay alone our ratio is 4.3. A guided quiche [once held 17,700](figures-of-0.1.0.md).
- **`mix-rooms` still fails with a quarter of its core idle**, as [its bursts](the-tail.md#the-schedulers-part) would explain. Four other mixes failed once at 80 to 85%. We did not trace those.

## At equal load

One worker, six to eight runs at a time, in rotating order. All were valid, and all but `cellular` within budget. Single figures are medians. Memory comes in pages of 2 MiB, which is 0.14 to 0.4 KB a phone here.
"New again" is a second build of the same source, and shows the noise: by it, `harbor`'s memory and `mix-rooms`' packets are only 4% worse.

| | µs a message | p50, ms | p99 | KB a phone; at the end | packets in, out |
|---|---|---|---|---|---|
| `harbor` 15,000, old | 10.1, 10.1, 10.1 | 1.03, 1.02, 1.03 | 2.02, 2.05, 2.02 | 4.05, 4.05, 4.2; 6.01 | 0.505, 1.08 |
| new | 7.5, 7.51, 7.42 | 0.86, 0.87, 0.86 | 1.67, 1.68, 1.66 | 4.34, 4.62, 4.31; 6.3 | 0.521, 1.08 |
| new again | 7.72, 7.57, 7.44 | 0.87, 0.87, 0.86 | 1.71, 1.67, 1.67 | 4.21, 4.34, 4.2; 5.88 | 0.513, 1.08 |
| `mix-large` 5,000, old | 42.4, 41.1, 41.5 | 1.15, 1.13, 1.13 | 2.65, 2.65, 2.62 | 7.13, 7.97, 7.55; 21.4 | 3.21, 3.33 |
| new | 31.4, 31.8, 32.7 | 0.96, 0.97, 0.98 | 2.24, 2.27, 2.31 | 8, 7.14, 6.74; 18.1 | 3.16, 3.33 |
| `mix-requests` 7,000, old | 20.5, 19.5, 20.5 | 1.02, 0.99, 1.03 | 2.02, 1.96, 1.99 | 4.5, 4.5, 4.5; 6.53 | 2.17, 1.22 |
| new | 14, 14.2, 14.4 | 0.77, 0.77, 0.77 | 1.49, 1.48, 1.5 | 5.1, 4.8, 5.1; 6.8 | 2.18, 1.22 |
| `mix-streams` 7,000, old | 12, 11.6, 12.1 | 0.94, 0.92, 0.95 | 1.95, 1.92, 2.02 | 9.59, 9.29, 9.59; 17.7 | 0.826, 0.886 |
| new | 8.45, 8.51, 8.14 | 0.77, 0.77, 0.76 | 1.55, 1.54, 1.52 | 8.41, 9, 8.71; 14.4 | 0.77, 0.886 |
| `mix-rooms` 8,000, old | 8.14, 8.04, 8.05 | 1.57, 1.52, 1.53 | 7.45, 7.18, 7.16 | 4.98, 4.72, 4.98; 9.7 | 0.312, 1.02 |
| new | 6.28, 6.27, 6.21 | 1.2, 1.21, 1.19 | 3.58, 3.56, 3.46 | 4.99, 5, 4.47; 8.93 | 0.33, 1.02 |
| new again | 6.33, 6.18, 6.11 | 1.21, 1.19, 1.19 | 3.72, 3.5, 3.51 | 4.74, 5, 4.74; 8.94 | 0.323, 1.02 |
| `mix-ticks` 9,000, old | 8.18, 8.04, 8.1 | 0.63, 0.62, 0.63 | 1.49, 1.47, 1.49 | 4.95, 4.78, 4.89; 6.99 | 0.291, 1.01 |
| new | 6.22, 6.25, 6.22 | 0.5, 0.5, 0.5 | 1.32, 1.32, 1.32 | 5.14, 5.08, 5.14; 7 | 0.283, 1.01 |
| `mix-uplink` 7,000, old | 10.9, 10.8, 10.8 | 0.99, 0.98, 0.98 | 2.03, 2.04, 2 | 5.69, 5.69, 5.39; 12.3 | 1.13, 0.974 |
| new | 8, 7.98, 7.95 | 0.85, 0.83, 0.84 | 1.66, 1.66, 1.65 | 5.41, 5.41, 5.71; 12 | 1.13, 0.974 |
| `mix-heavy-tail` 8,000, old | 12.5, 11.3, 12.2 | 1.11, 1.03, 1.08 | 2.05, 1.96, 2.02 | 5.24, 4.98, 5.24; 8.39 | 0.866, 1.12 |
| new | 9, 8.63, 8.8 | 0.91, 0.89, 0.9 | 1.65, 1.63, 1.64 | 5, 4.74, 5; 7.63 | 0.851, 1.12 |
| `harbor` 6,000, sockets, old | 16.3, 15.9, 15.7 | 0.84, 0.83, 0.82 | 1.68, 1.82, 1.64 | 5.25, 5.24, 5.24; 7.34 | 0.496, 1.07 |
| new | 14.4, 14.2, 13.8 | 0.78, 0.78, 0.77 | 1.54, 1.52, 1.52 | 5.62, 5.26, 5.26; 7.36 | 0.496, 1.08 |
| new, handles | 16.2, 16.1, 16.2 | 0.96, 0.96, 0.96 | 2.18, 2.17, 2.2 | 9.44, 10.1, 9.45; 12.6 | 0.472, 1.1 |
| quiche | 24.3, 23.9, 23.1 | 0.75, 0.73, 0.72 | 1.9, 1.81, 1.77 | 41.6, 41.6, 41.2; 51.7 | 0.95, 1.12 |
| `cellular` 3,000, sockets, old | 27.6, 26.8, 26 | 2.73, 2.73, 2.72 | 86.3, 83.2, 87.2 | 6.29, 6.29, 6.31; 8.39 | 1.15, 1.13 |
| new | 24.6, 23.8, 23.2 | 2.7, 2.69, 2.68 | 84.4, 84.7, 86.4 | 6.36, 7.04, 6.35; 8.43 | 1.15, 1.14 |

The last five rows below ran on loopback, sixteen at a time.

| ms, unless it says | old | new | quiche |
|---|---|---|---|
| `harbor` 15,000: handshake | 1.44, 1.43, 1.44 | 1.24, 1.22, 1.2 | |
| Its download | 5.86, 6.19, 6.42 | 4.59, 5.22, 5.06 | |
| `harbor` 6,000: handshake | 1.21, 1.15, 1.14 | 1.14, 1.13, 1.09 | 0.94, 0.93, 0.89 |
| Its download | 4.43, 4.55, 4.46 | 4.75, 3.98, 4.63 | 3.48, 3.09, 3.18 |
| `handshakes` 1,200: µs a visit | 350, 345, 310 | 343, 336, 318 | |
| Its handshake | 0.79, 0.8, 0.74 | 0.78, 0.77, 0.75 | |
| `bulk` 100: cores | 0.4, 0.41, 0.37 | 0.39, 0.4, 0.34 | |
| Its download | 18.8, 19.2, 16.8 | 18.2, 18.2, 16.1 | |
| `cellular`: tick p99 | 52.6, 52.7, 52.6 | 52.6, 52.5, 52.5 | |
| Its p99.9 | 77.5, 77.7, 76.7 | 78, 77.2, 76.9 | |
| `deep-buffer`: tick p99 | 47.7, 47.6, 47.7 | 47.7, 47.9, 47.5 | |
| Its download | 6,689, 6,693, 6,689 | 6,693, 6,685, 6,689 | |
| `radio-loss`: download | 1,421, 1,436, 1,408 | 1,435, 1,425, 1,418 | |
| `reordering`: download | 1,118, 1,133, 1,126 | 1,130, 1,116, 1,133 | |
| `large-messages`: p99 | 145, 145, 140 | 144, 148, 143 | |

| ranges of three rounds: one thread; several | the handles | quinn |
|---|---|---|
| A request, µs | 139 to 152; 127 to 140 | 134 to 143; 141 to 146 |
| 16 callers, thousands a second | 65 to 72; 40 to 45 | 108 to 110; 33 to 35 |
| Datagrams, likewise | 166 to 184; 210 to 219 | 223 to 235; 185 to 198 |
| `open_bi`, µs | 0.71 to 0.92; 0.86 to 0.95 | 0.19 to 0.27; 0.31 to 0.37 |

## Where the rest is

One run each of `harbor` on one worker under `perf`, without the idle loop's samples.

| µs a message | all | the kernel | ours, with libraries |
|---|---|---|---|
| Sockets, 15,000 phones | 11.5 | 7.9 | 3.6 |
| `xdp-both`, 25,000 | 7.2 | 3.1 | 4.0 |
| [The roofline](speed-of-0.2.0.md#where-the-rest-is) by AF_XDP, on a faster machine | 2.85 | 2.26 | 0.59 |

No symbol of ours stands out: by AF_XDP, `Partition::serve` has 4.3% of the busy samples, `transmit_streams` 3.1 and `memmove` 3.0.
On sockets, 1.4 times would take 1.7 µs less, which is half of all our code, or [fewer packets](outside-the-connection.md).

## The grid

[The manual's grid](../crates/moorline-core/CONGESTION.md#the-grid) was played again on the same commit. Keel's medians of use and share moved by at most 0.01. **Its worst path at 5% loss fell from 0.29 of the link to 0.14**,
and its worst at 1% rose from 0.52 to 0.59. Each is one seed on one path, and neither was traced.
