# The baseline commit

**dd63829** is the first commit with a gateway, and the first that carries Harbor's 50,000 phones with all the
churn forced. Later speed is measured against it.

    referee harbor.toml --workers 8 --gateway-cpus 24-31 -- target/release/moorline gateway \
        --rotate-reset-key-every 2s --update-keys-every-packets 200 --shuffle-per-s 2000

One 60 s run on an otherwise idle 32-vCPU AMD EPYC (family 25, model 1) virtual machine:

| | |
|---|---|
| Verdict | valid, all promises kept, `late.over_1s` 0 |
| Delay p50 / p99 / p99.9 | 1.05 / 2.54 / 13.5 ms |
| Messages delivered | 223,458 a second |
| CPU | 3.77 cores, 16.9 µs a message |
| Memory | 5,731 bytes a phone, 432 MiB at the peak |
| Ramp | 2.2 s |
| Rotations, key updates, moves | 31, 76,916 and 121,782 |
| Audit repairs | 0 |

On 4 workers, on a busy machine and without link-time optimisation, it kept the promises at 50,000 phones but
not the delay budget: p99 was 209 ms.

The connection and partition code had never run before that first attempt, and needed no fix to pass it. That says
little about it: the simulator, the fuzzers and the fault scenarios then found over thirty faults that a busy
clean link never shows.
