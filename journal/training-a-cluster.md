# Training the guided build on a cluster

`scripts/build-release` trained only a lone gateway. So in the build that the manual recommends, the compiler took the shards, the logs and the links for cold code. `scripts/train-cluster` now plays one workload on three gateways, with raw groups and then with sessions.

Two guided builds of one commit, in the `quick` profile, took turns on a busy machine. Both had `evening.toml` and `arena.toml` on a lone gateway. Four gateways on sockets served 6,000 phones of `harbor.toml` each, for 10 s:

| | µs a message | p99, ms |
|---|---|---|
| Trained alone | 23.5, 22.0, 22.3 | 34, 28, 17 |
| **And as a cluster** | 18.9, 18.3, 20.1 | 25, 7.2, 9.5 |

So a clustered message takes **10 to 20% less CPU**. The generator called five of the six runs invalid, so trust the CPU and not the delays.

On a lone gateway the two took the same user time: 0.25, 0.25, 0.25 of a core, and 0.24, 0.23, 0.26. An unguided build was not timed beside them, and nor was the `release` profile.
The one try at the whole script, beside four other builds, was stopped after 1,000 s with no log kept. Each of its kinds of training has since ended by itself, in under half a minute for a workload.
