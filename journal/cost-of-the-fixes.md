# What the fixes cost together

`ddf82da` and the fixed code ran in turn, three times each, on a 32-vCPU AMD EPYC virtual machine that did nothing else. Both were
default release builds, with 4 workers on 4 CPUs, under `moorline phones WORKLOAD --gateway-cpus 0-3 -- moorline gateway`. Every run was valid and
kept every promise. Each cell has all three, in order.

| | `ddf82da` | `0836f29` | medians |
|---|---|---|---|
| `harbor.toml`, 15 s: µs of CPU a message | 10.24, 11.06, 10.51 | 11.62, 10.89, 11.87 | +11% |
| Its p99 delay, ms | 1.98, 1.99, 1.99 | 2.03, 1.98, 2.04 | +2% |
| Its bytes a phone | 3,860, 3,818, 3,818 | 3,945, 3,944, 3,901 | +3% |
| `handshakes.toml`, 6 s: µs a visit | 309, 299, 304 | 314, 317, 328 | +4% |
| `bulk.toml`, 6 s: cores for 400 MB/s | 0.92, 0.93, 0.90 | 0.84, 0.92, 1.01 | 0% |

An earlier comparison of `harbor.toml`, at `058e639`, gave 10.79, 11.52 and 10.52 against 11.53, 10.74 and 10.48: no difference. It also
shows that one build's runs differ by a tenth, so the 11% is not firm. If it is real, it came with the later changes to admission, paths, stops
and handshakes. The handshake's 4% is outside the old runs' range. Each now seals twelve more small packets for quinn's sake, which we did not time alone.

The same, after the next fixes:

| | `ddf82da` | `34cf1e0` | medians |
|---|---|---|---|
| `harbor.toml`: µs of CPU a message | 11.38, 11.35, 11.26 | 11.02, 11.08, 10.50 | -3% |
| Its p99 delay, ms | 2.10, 2.08, 2.19 | 2.04, 2.03, 2.00 | -4% |
| Its bytes a phone | 3,902, 3,681, 3,996 | 3,860, 3,902, 3,891 | 0% |
| `handshakes.toml`: µs a visit | 301, 310, 297 | 319, 323, 306 | +6% |
| `bulk.toml`: cores | 0.87, 0.97, 0.88 | 0.93, 0.97, 0.90 | +6%, within the old range |

So the 11% did not repeat, and the handshake's cost did. And after the next:

| | `ddf82da` | `246278f` | medians |
|---|---|---|---|
| `harbor.toml`: µs of CPU a message | 10.96, 10.94, 10.16 | 11.65, 11.93, 11.12 | +7% |
| Its median delay, ms | 1.12, 1.10, 1.03 | 1.36, 1.40, 1.13 | +23% |
| Its p99 delay, ms | 2.02, 1.99, 1.97 | 2.08, 2.05, 2.01 | +3% |
| Its bytes a phone | 4,027, 3,734, 3,734 | 3,987, 3,986, 3,943 | +7%, within the old range |
| `handshakes.toml`: µs a visit | 311, 310, 296 | 315, 317, 304 | +2% |
| `bulk.toml`: cores | 0.92, 0.90, 0.77 | 0.89, 0.91, 0.87 | -1% |

Here each new run of `harbor.toml` cost more than each old one, nearly all of it in user time.

After the last fixes, four times each:

| | `ddf82da` | `3b2b77a` | medians |
|---|---|---|---|
| `harbor.toml`: µs of CPU a message | 10.66, 9.71, 10.04, 10.34 | 10.96, 10.51, 10.29, 11.09 | +5% |
| Its median delay, ms | 1.07, 0.99, 1.01, 1.04 | 1.10, 1.05, 1.03, 1.12 | +5% |
| Its p99 delay, ms | 2.02, 1.93, 1.95, 1.96 | 2.01, 1.97, 1.97, 2.00 | +2% |
| Its bytes a phone | 3,903, 3,818, 3,818, 3,818 | 3,903, 3,860, 3,860, 3,903 | +2% |
| `handshakes.toml`: µs a visit | 290, 291, 282, 298 | 312, 298, 310, 314 | +7% |
| `bulk.toml`: cores | 0.86, 0.82, 0.77, 0.85 | 0.83, 0.88, 0.89, 0.97 | +6% |

Each new run of `harbor.toml` and of `handshakes.toml` cost more than the old run before it. The ranges of `harbor.toml` and `bulk.toml` overlap.

No fix was timed by itself. Not measured: the async handles, whose lent worker is now watched every 15 ms, AF_XDP, guided builds, and the client's size.

## Deploys across the fixes

Six take-overs between `ddf82da` and `3e48fb6`, in both directions and from new to new, under 8,000 phones of `harbor.toml` on 2 workers: no connection
ended, nobody was refused, and nothing was wrong or stalled. The freezes took 4 to 28 ms, and the slowest of 841,127 messages 35 ms.
