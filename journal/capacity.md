# Capacity, measured beside the previous release

There were two sittings. [Performance](../docs/performance.md) has the method, and reports [the second](#with-guided-peers).
The first, which comes first here, was of 6e4107e against c359ef6.

## The plan

A gateway near its limit passes or fails by chance, and a bisection never recovers from one unlucky run. So the load follows a
staircase of 6% steps, which keeps most runs near the limit. Three gateways ran at once, each with its own referee and cores:
Moorline and c359ef6 swapped cores at each step, with 7 referee threads each, and quiche kept its own, with 3. At the fixed load
the three builds rotated, with 6 threads each. Broadcasts ran alone. Each run measured 6 s, with 2 s to drain.

## How far to trust it

- The referee found every run valid. Moorline and c359ef6 kept every promise. quiche stalled streams in four runs, all over budget.
- The machine sped up during the 15 minutes, so every staircase climbs. The host took at most 0.012 of a core on the wire.
- The limits are soft. AF_XDP held 3 of 6 at 54,800 and 3 of 5 at 58,100. c359ef6 held 3 of 6 at 39,300 and 2 of 4 at 41,700. quiche
  held 2 of 6 at 14,800 and 3 of 4 at 15,700. Counting the highest load with a majority, whatever failed below it, gives 1.57 times
  c359ef6 and 3.7 times quiche. The stricter count gave 1.39 and 3.7.
- On loopback, p99 was about the same for old and new at equal loads, and neither held 51,800 more than once.
- quiche's guided build gave no program within the seven minutes allowed, and the cause was not seen. Its plain build ran.
- The share of the resident BPF hook is from an earlier profile, and was not taken again.
- Not measured: the default build's capacity, the new code's on the wire with sockets, p99.9 at 85% of capacity, s2n-quic on AF_XDP,
  phones without the ACK-frequency extension, and a 40 ms path.

## Every run

### A fixed load on loopback: guided

| round | phones | within budget | p50, ms | p99 | p99.9 | µs a message | bytes a phone |
|---|---|---|---|---|---|---|---|
| 1 | 30,000 | yes | 0.79 | 1.72 | 3.0 | 10.64 | 4,200 |
| 2 | 30,000 | yes | 0.76 | 1.54 | 2.0 | 10.19 | 3,920 |
| 3 | 30,000 | yes | 0.74 | 1.53 | 2.1 | 9.97 | 4,130 |
| 4 | 30,000 | yes | 0.70 | 1.45 | 1.9 | 9.36 | 3,887 |
| 5 | 30,000 | yes | 0.69 | 1.45 | 2.0 | 9.13 | 4,060 |
| 6 | 30,000 | yes | 0.73 | 1.51 | 2.0 | 9.87 | 3,920 |

### A fixed load on loopback: default build

| round | phones | within budget | p50, ms | p99 | p99.9 | µs a message | bytes a phone |
|---|---|---|---|---|---|---|---|
| 1 | 30,000 | yes | 0.86 | 1.87 | 3.6 | 11.60 | 4,197 |
| 2 | 30,000 | yes | 0.80 | 1.68 | 2.3 | 10.87 | 4,057 |
| 3 | 30,000 | yes | 0.80 | 1.67 | 2.7 | 10.93 | 4,055 |
| 4 | 30,000 | yes | 0.81 | 1.65 | 2.4 | 11.01 | 3,918 |
| 5 | 30,000 | yes | 0.77 | 1.59 | 2.2 | 10.31 | 3,985 |
| 6 | 30,000 | yes | 0.78 | 1.68 | 2.5 | 10.40 | 3,987 |

### A fixed load on loopback: c359ef6

| round | phones | within budget | p50, ms | p99 | p99.9 | µs a message | bytes a phone |
|---|---|---|---|---|---|---|---|
| 1 | 30,000 | yes | 0.90 | 5.53 | 16.1 | 10.96 | 4,196 |
| 2 | 30,000 | yes | 0.88 | 1.78 | 2.3 | 10.63 | 3,988 |
| 3 | 30,000 | yes | 0.85 | 1.71 | 2.2 | 10.26 | 4,128 |
| 4 | 30,000 | yes | 0.83 | 1.64 | 2.1 | 9.89 | 4,135 |
| 5 | 30,000 | yes | 0.85 | 1.75 | 2.7 | 10.16 | 3,986 |
| 6 | 30,000 | yes | 0.84 | 1.63 | 2.0 | 10.02 | 4,057 |

### The wire: guided, AF_XDP

| round | phones | within budget | p50, ms | p99 | p99.9 | µs a message | bytes a phone |
|---|---|---|---|---|---|---|---|
| 1 | 46,000 | yes | 1.23 | 3.91 | 9.7 | 8.69 | 4,061 |
| 1 | 48,760 | yes | 1.11 | 2.66 | 3.5 | 7.89 | 4,047 |
| 1 | 51,685 | yes | 1.35 | 8.97 | 19.6 | 7.95 | 4,102 |
| 2 | 54,786 | yes | 1.11 | 8.97 | 13.5 | 6.67 | 4,214 |
| 2 | 58,073 | **no** | 5.77 | 68.99 | 89.3 | 7.18 | 4,264 |
| 2 | 54,785 | **no** | 5.29 | 55.68 | 73.5 | 7.90 | 4,213 |
| 3 | 51,683 | yes | 1.15 | 3.33 | 4.5 | 7.40 | 3,939 |
| 3 | 54,783 | **no** | 1.36 | 10.56 | 19.5 | 7.34 | 4,061 |
| 3 | 51,682 | yes | 1.04 | 3.03 | 4.6 | 6.90 | 3,897 |
| 3 | 54,782 | **no** | 2.13 | 10.18 | 13.5 | 7.63 | 4,099 |
| 4 | 51,681 | yes | 0.96 | 2.03 | 2.7 | 6.39 | 3,817 |
| 4 | 54,781 | yes | 1.27 | 5.70 | 7.4 | 7.08 | 3,984 |
| 4 | 58,067 | yes | 1.11 | 6.16 | 8.7 | 6.30 | 4,119 |
| 5 | 61,551 | **no** | 1.45 | 43.33 | 55.3 | 6.40 | 4,126 |
| 5 | 58,066 | **no** | 1.42 | 16.75 | 24.4 | 6.69 | 3,940 |
| 5 | 54,779 | yes | 1.17 | 6.64 | 8.7 | 7.05 | 3,946 |
| 6 | 58,065 | yes | 1.11 | 6.14 | 8.2 | 6.19 | 4,193 |
| 6 | 61,548 | **no** | 1.34 | 15.26 | 24.7 | 6.50 | 4,125 |
| 6 | 58,064 | yes | 1.14 | 9.24 | 11.4 | 6.39 | 4,120 |

### The wire: c359ef6

| round | phones | within budget | p50, ms | p99 | p99.9 | µs a message | bytes a phone |
|---|---|---|---|---|---|---|---|
| 1 | 33,000 | yes | 1.65 | 5.92 | 19.2 | 12.73 | 4,261 |
| 1 | 34,980 | yes | 1.53 | 5.85 | 12.7 | 11.75 | 4,260 |
| 1 | 37,078 | **no** | 2.62 | 14.10 | 25.6 | 11.19 | 4,243 |
| 2 | 34,979 | yes | 1.78 | 5.96 | 7.2 | 12.17 | 4,258 |
| 2 | 37,077 | yes | 2.67 | 8.23 | 10.3 | 11.40 | 4,188 |
| 2 | 39,301 | **no** | 7.27 | 21.49 | 32.6 | 11.00 | 4,325 |
| 3 | 37,076 | yes | 2.47 | 8.46 | 10.1 | 11.17 | 4,160 |
| 3 | 39,300 | yes | 2.79 | 9.77 | 11.5 | 10.62 | 4,170 |
| 3 | 41,658 | **no** | 1.62 | 12.16 | 15.6 | 9.83 | 4,233 |
| 3 | 39,300 | **no** | 3.96 | 15.16 | 18.3 | 10.88 | 4,222 |
| 4 | 37,075 | yes | 1.21 | 5.58 | 7.5 | 9.66 | 4,187 |
| 4 | 39,299 | **no** | 1.71 | 14.26 | 17.8 | 10.18 | 4,168 |
| 4 | 37,074 | yes | 1.82 | 8.52 | 11.0 | 10.98 | 4,189 |
| 5 | 39,298 | yes | 1.95 | 9.97 | 12.4 | 10.36 | 4,117 |
| 5 | 41,655 | **no** | 2.01 | 18.21 | 21.4 | 9.84 | 4,081 |
| 5 | 39,297 | yes | 2.10 | 6.98 | 8.0 | 10.34 | 4,169 |
| 6 | 41,654 | yes | 1.22 | 7.50 | 10.6 | 9.02 | 4,426 |
| 6 | 44,153 | **no** | 1.80 | 23.42 | 32.2 | 9.55 | 4,208 |
| 6 | 41,653 | yes | 1.57 | 9.72 | 12.9 | 9.76 | 4,232 |

### The wire: quiche

| round | phones | within budget | p50, ms | p99 | p99.9 | µs a message | bytes a phone |
|---|---|---|---|---|---|---|---|
| 1 | 14,000 | **no** | 1.43 | 48.99 | 61.5 | 29.13 | 42,397 |
| 1 | 13,207 | yes | 0.83 | 2.39 | 7.0 | 28.75 | 41,767 |
| 1 | 13,999 | yes | 1.12 | 6.83 | 15.8 | 28.83 | 42,401 |
| 2 | 14,838 | **no** | 1.46 | 14.65 | 19.0 | 28.45 | 41,982 |
| 2 | 13,998 | yes | 1.06 | 4.85 | 7.2 | 28.16 | 42,554 |
| 2 | 14,837 | **no**, 2 stalled | 2.37 | 62.34 | 70.8 | 29.30 | 42,268 |
| 3 | 13,997 | yes | 0.82 | 2.69 | 4.4 | 25.51 | 41,957 |
| 3 | 14,836 | **no** | 0.95 | 14.05 | 34.4 | 26.56 | 41,988 |
| 3 | 13,996 | yes | 0.83 | 2.85 | 4.9 | 25.58 | 41,511 |
| 3 | 14,835 | **no** | 1.09 | 10.87 | 19.0 | 27.88 | 41,849 |
| 4 | 13,995 | yes | 0.83 | 3.50 | 6.5 | 25.49 | 41,663 |
| 4 | 14,834 | yes | 0.84 | 3.13 | 5.1 | 25.29 | 41,711 |
| 4 | 15,724 | yes | 1.04 | 4.67 | 7.7 | 25.60 | 41,617 |
| 5 | 16,667 | **no**, 5 stalled | 2.10 | 91.01 | 106.3 | 23.22 | 43,038 |
| 5 | 15,723 | yes | 0.78 | 3.75 | 9.6 | 22.08 | 41,754 |
| 5 | 16,666 | **no** | 2.14 | 94.21 | 121.7 | 23.79 | 42,160 |
| 6 | 15,722 | **no**, 1 stalled | 1.43 | 22.62 | 28.9 | 26.13 | 41,623 |
| 6 | 14,832 | yes | 1.07 | 5.66 | 9.1 | 27.78 | 41,999 |
| 6 | 15,721 | yes | 0.95 | 4.90 | 7.5 | 24.46 | 41,892 |

### Loopback: guided

| round | phones | within budget | p50, ms | p99 | p99.9 | µs a message | bytes a phone |
|---|---|---|---|---|---|---|---|
| 1 | 41,000 | yes | 0.99 | 3.27 | 4.4 | 9.66 | 4,147 |
| 1 | 43,460 | yes | 1.14 | 5.41 | 7.3 | 9.42 | 4,153 |
| 1 | 46,067 | yes | 0.92 | 9.49 | 25.0 | 8.48 | 4,033 |
| 2 | 48,831 | yes | 1.19 | 9.10 | 13.2 | 8.53 | 4,126 |
| 2 | 51,760 | yes | 0.84 | 9.81 | 17.3 | 7.47 | 4,095 |
| 3 | 54,865 | **no** | 2.48 | 46.43 | 77.0 | 7.76 | 4,169 |
| 3 | 51,759 | **no** | 0.93 | 14.95 | 24.0 | 7.63 | 4,055 |
| 4 | 48,829 | yes | 0.75 | 4.09 | 6.5 | 7.51 | 3,998 |
| 4 | 51,758 | **no** | 1.26 | 12.78 | 23.3 | 8.07 | 3,974 |
| 4 | 48,828 | yes | 0.92 | 4.76 | 6.4 | 8.12 | 3,998 |
| 5 | 51,757 | **no** | 1.13 | 10.36 | 17.3 | 7.89 | 3,866 |
| 5 | 48,827 | yes | 1.12 | 7.35 | 9.2 | 8.32 | 3,998 |
| 5 | 51,756 | **no** | 0.95 | 15.05 | 25.8 | 7.70 | 3,893 |
| 6 | 48,826 | yes | 0.77 | 4.08 | 7.1 | 7.61 | 3,912 |
| 6 | 51,755 | **no** | 1.33 | 28.09 | 34.7 | 7.90 | 4,055 |
| 6 | 48,825 | yes | 1.08 | 8.81 | 10.5 | 8.28 | 3,902 |

### Loopback: c359ef6

| round | phones | within budget | p50, ms | p99 | p99.9 | µs a message | bytes a phone |
|---|---|---|---|---|---|---|---|
| 1 | 41,000 | yes | 1.16 | 4.40 | 6.3 | 9.61 | 4,149 |
| 1 | 43,460 | **no** | 1.36 | 11.51 | 22.3 | 9.40 | 4,104 |
| 1 | 41,000 | yes | 1.12 | 6.11 | 15.4 | 9.48 | 4,184 |
| 2 | 43,460 | yes | 1.37 | 7.81 | 15.5 | 9.52 | 4,047 |
| 2 | 46,067 | **no** | 1.67 | 14.22 | 25.9 | 9.09 | 4,054 |
| 3 | 43,459 | yes | 1.21 | 6.68 | 15.2 | 9.16 | 4,059 |
| 3 | 46,066 | yes | 0.97 | 9.02 | 11.0 | 8.13 | 4,038 |
| 4 | 48,829 | yes | 0.82 | 3.69 | 5.1 | 7.53 | 3,999 |
| 4 | 51,758 | **no** | 2.65 | 33.34 | 41.7 | 8.23 | 4,055 |
| 4 | 48,828 | yes | 0.95 | 9.50 | 13.2 | 7.98 | 4,007 |
| 5 | 51,757 | **no** | 1.01 | 10.41 | 15.1 | 7.59 | 3,976 |
| 5 | 48,827 | **no** | 1.20 | 10.18 | 17.5 | 8.37 | 3,910 |
| 5 | 46,063 | yes | 1.35 | 8.45 | 10.6 | 8.87 | 4,088 |
| 6 | 48,826 | yes | 0.88 | 3.63 | 5.6 | 7.76 | 3,957 |
| 6 | 51,755 | **no** | 0.99 | 12.65 | 15.6 | 7.62 | 3,973 |
| 6 | 48,825 | **no** | 1.31 | 12.52 | 21.6 | 8.56 | 3,943 |

### Loopback: quiche

| round | phones | within budget | p50, ms | p99 | p99.9 | µs a message | bytes a phone |
|---|---|---|---|---|---|---|---|
| 1 | 16,000 | yes | 0.42 | 2.73 | 4.9 | 24.53 | 41,817 |
| 1 | 16,960 | yes | 0.40 | 9.60 | 22.2 | 23.27 | 41,678 |
| 1 | 17,977 | **no** | 1.06 | 47.52 | 57.3 | 22.64 | 41,535 |
| 2 | 16,959 | **no** | 0.34 | 22.30 | 31.4 | 22.56 | 42,668 |
| 2 | 15,999 | yes | 0.34 | 3.18 | 8.6 | 23.73 | 41,951 |
| 3 | 16,958 | **no** | 0.36 | 13.93 | 23.5 | 22.38 | 41,557 |
| 3 | 15,998 | yes | 0.40 | 4.92 | 12.2 | 24.33 | 41,822 |
| 4 | 16,957 | yes | 0.27 | 1.45 | 2.4 | 20.15 | 41,808 |
| 4 | 17,974 | **no** | 0.57 | 17.54 | 28.3 | 22.56 | 41,542 |
| 4 | 16,956 | yes | 0.30 | 1.82 | 3.0 | 21.30 | 41,686 |
| 5 | 17,973 | yes | 0.34 | 2.40 | 3.7 | 20.98 | 41,544 |
| 5 | 19,051 | **no** | 0.33 | 49.31 | 74.1 | 19.64 | 41,506 |
| 5 | 17,972 | yes | 0.35 | 3.75 | 7.6 | 20.97 | 41,547 |
| 6 | 19,050 | yes | 0.26 | 1.56 | 3.5 | 18.49 | 41,508 |
| 6 | 20,193 | **no**, 1 stalled | 0.42 | 32.49 | 37.0 | 19.85 | 41,547 |
| 6 | 19,050 | **no** | 0.79 | 46.53 | 59.8 | 21.71 | 42,058 |

### Broadcasts: AF_XDP

| round | phones | within budget | p50, ms | p99 | p99.9 | µs a message | bytes a phone |
|---|---|---|---|---|---|---|---|
| 2 | 30,000 | **no** | 2.38 | 10.05 | 15.3 | 10.23 | 3,643 |
| 4 | 30,000 | yes | 2.11 | 8.23 | 10.6 | 9.60 | 3,643 |
| 6 | 30,000 | **no** | 2.37 | 10.07 | 14.2 | 10.08 | 3,783 |

### Broadcasts: sockets

| round | phones | within budget | p50, ms | p99 | p99.9 | µs a message | bytes a phone |
|---|---|---|---|---|---|---|---|
| 1 | 30,000 | **no** | 3.26 | 15.81 | 26.4 | 11.83 | 3,855 |
| 3 | 30,000 | **no** | 3.33 | 17.90 | 29.2 | 11.75 | 3,713 |
| 5 | 30,000 | **no** | 3.12 | 16.94 | 26.6 | 11.29 | 3,713 |

## With guided peers

The code is 9dc4e12 with the changes d7983fa, d3100f8 and 5630207, against c359ef6, on a family 25 guest that ran nothing else. Later commits were not measured.

**The peers' guided build had never worked.** Their gateways end by a kill, so the counters were kept in a mapped file. Such a file has no
profiles of values, and `llvm-profdata` refused it as truncated. They are now built without those, which Moorline's profile does have.

**The ratio to quiche fell from 3.7 to 3.0**, since quiche went from 14,000 phones to 17,700. That is not all its guided build. The machine sped up
during the search, and the count changed: the first sitting's, which needs a majority at every lower load too, would give it 14,000 again.
We publish the count that favours the peer. It moves no figure of Moorline's guided build.

Each run is thousands of phones, then µs a message, p99 and p99.9 in ms. Bold is over budget, † a broken promise, and ‡ an invalid run. All of a group ran
at once, with all 32 vCPUs in use. The host kept about 0.4 of a core from the guest during the searches, and under 0.1 afterwards. Moorline's guided build had more referee threads than the others, for its higher load.

| gateway | runs, in order |
|---|---|
| Wire: guided, AF_XDP | **56.0**: 7.8, 66.2, 77; 49.8: 8.1, 3.2, 4; 52.8: 7.9, 9.8, 16; **56.0**: 7.7, 55.8, 70; 52.8: 7.7, 8.7, 25; 56.0: 7.3, 7.8, 10; **59.4**: 7.0, 64.1, 79; 56.0: 7.0, 4.7, 6; 59.4: 5.9, 5.2, 8 |
| The same, below capacity, mostly alone | 47.6: 6.4, 2.2, 5; 47.6: 7.1, 2.1, 10; 47.6: 7.4, 2.1, 3; 47.6: 6.7, 1.9, 3; 47.6: 7.7, 2.3, 5 |
| Wire: c359ef6 | **38.0**: 11.3, 14.5, 25; 33.8: 12.6, 5.3, 7; 35.8: 12.0, 7.9, 9; **38.0**: 11.2, 15.5, 43; 35.8: 11.8, 7.1, 9; 38.0: 10.9, 6.8, 8; **40.3**: 10.4, 15.6, 24; **38.0**: 10.5, 11.1, 14; **35.8**: 11.1, 43.1, 74; 33.8: 11.9, 4.0, 5; 35.8: 11.3, 5.8, 7 |
| Wire: quiche | 14.0: 26.5, 3.3, 14; **15.7**†: 26.9, 72.1, 81; **14.8**: 25.6, 13.7, 32; 14.0: 25.6, 2.4, 6; 14.8: 25.3, 4.5, 10; 15.7: 24.6, 2.6, 4; 16.7: 22.4, 9.2, 19; 17.7: 22.4, 7.7, 18; **18.7**: 21.8, 29.5, 38; 17.7: 21.6, 5.1, 10; **18.7**: 20.8, 33.8, 40; 17.7: 22.1, 4.9, 19; **18.7**: 20.6, 13.6, 19 |
| Loopback: guided | **47.0**: 9.5, 31.4, 37; 41.8: 10.0, 4.9, 10; 44.3: 9.7, 6.1, 7; 47.0: 9.1, 6.7, 13; **49.8**: 8.8, 11.1, 19; 47.0: 9.2, 7.1, 8; 49.8: 8.7, 9.1, 11; **52.8**: 8.1, 36.4, 60; 49.8: 7.8, 5.6, 8; 52.8: 7.3, 8.2, 10 |
| The same, below capacity, mostly alone | 42.3: 7.1, 1.5, 2; 42.3: 7.1, 1.5, 2; 42.3: 7.6, 1.8, 3; 42.3: 7.8, 2.1, 3; 42.3: 8.4, 2.1, 3 |
| Loopback: default | **47.0**: 9.5, 68.5, 84; **41.8**: 10.4, 31.9, 43; 37.2: 10.8, 3.8, 6; **39.5**: 10.3, 21.9, 28; 37.2: 10.3, 2.7, 4; 39.5: 10.3, 5.0, 6; 41.8: 9.9, 7.3, 9; **44.3**: 9.5, 15.4, 25; 41.8: 9.9, 6.9, 9; 44.3: 9.0, 8.0, 11 |
| Loopback: c359ef6 | **47.0**: 9.4, 15.3, 18; 41.8: 10.2, 8.9, 11; 44.3: 9.9, 8.1, 10; **47.0**: 9.4, 12.4, 15; 44.3: 9.2, 5.7, 7; **47.0**: 9.5, 10.5, 14; **44.3**: 9.7, 10.8, 12; 41.8: 9.7, 6.6, 15; 44.3: 9.8, 8.1, 10; 47.0: 8.9, 6.8, 10; 49.8: 7.9, 8.2, 12 |
| Loopback: quiche | 16.0: 24.3, 6.1, 15; **18.0**‡†: 23.1, 68.4, 72; **17.0**: 23.8, 27.3, 41; 16.0: 24.0, 2.6, 11; 17.0: 23.2, 2.0, 4; 18.0: 22.4, 2.7, 4; **19.1**: 20.7, 14.3, 36; 18.0: 21.8, 2.2, 4; **19.1**: 20.3, 17.3, 26; 18.0: 21.2, 2.0, 4; 19.1: 20.6, 2.8, 6; **20.2**: 20.0, 28.6, 35; **19.1**: 20.5, 10.4, 18 |

In these the gateways rotated among the cores:

| measure | gateway | runs |
|---|---|---|
| µs a message at 30,000 phones | c359ef6 | 10.37, 10.55, 10.64, 10.30, 10.73, 10.19, 10.30, 10.06, 9.84 |
| | Default | 11.31, 10.98, 11.14, 11.01, 10.74, 10.85, 11.04, 10.55, 9.45 |
| | Guided | 9.87, 10.02, 10.32, 10.02, 9.86, 9.94, 9.74, 9.39, 9.69 |
| Bytes a phone there, median | c359ef6; default; guided | 4,063; 4,125; 4,057. Runs differ by up to 280 |
| `bulk` on loopback, cores | Guided; default; MsQuic | 0.723, 0.767, 0.760; 0.800, 0.818, 0.800; 1.085, 1.102, 1.119 |
| `bulk` on the wire, cores | AF_XDP; MsQuic | 0.863, 0.858, 0.895; 1.180, 1.187, 1.200 |
| `handshakes`, µs a visit | Guided; default; quiche | 255, 255, 251; 276, 282, 277; 363, 368, 362 |
| `handshakes`, p50 in ms | The same | 0.53, 0.57, 0.56; 0.63, 0.62, 0.60; 0.36, 0.36, 0.35 |
| Broadcasts, p99 in ms | AF_XDP; sockets | 11.8, 13.2, 12.8, 10.7, 12.8; 19.9, 18.2, 19.5, 18.5, 17.5 |

The two broadcast runs shared the machine, where the first sitting's ran alone and gave 8.2 to 10.1 ms. We did not tell that apart from a change in the code.

One worker on the wire, by `compare --built --guided`, with runs of 5 s. Each load, in thousands, has its valid runs that held. `compare-all` itself was not run to its end.

| gateway | phones | loads |
|---|---|---|
| Moorline, AF_XDP | Usual | 24.0, 28.5, 31.1 and 32.5: 2 of 2. 33.9: 0 of 2 |
| | No ACK-frequency | 24.0: 2 of 2, at 7.5 µs against 6.7 for the usual. 33.9: five invalid runs, with three cores for the phones |
| | 40 ms | 24.0: 2 of 2, at 7.0 µs. 33.9: 0 of 1, and four invalid runs |
| quiche | Usual, and the same with no ACK-frequency | 6.0, 8.5, 9.3 and 9.7: 2 of 2. 10.1: 0 of 2 |
| | 40 ms | 4.2: 2 of 2. 4.6: 2 of 3. 4.8: 1 of 3. 5.0: 0 of 2. 6.0: 1 of 3. p99 was 3 ms or less throughout, and the reason was not kept |
| s2n-quic, AF_XDP | Usual | 6.0, 8.5 and 9.3: 2 of 2. 9.7: 1 of 3, and an invalid run. 10.1: 0 of 2 |
