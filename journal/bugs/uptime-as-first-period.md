# A new worker took the host's uptime for its first period

When 20,000 quinn phones of `restart.toml` returned to one worker, messages' p99 was 1.1 to 3.0 s. With 0.1.0 it was 6 to 190 ms.

We first suspected the rush's handshakes and the newcomers' loans. The scheduler's trace showed `even_share=0` from the second period on. A worker reports its load once before the scheduler has seen the clock,
so the next period ran from the clock's zero, twelve hours before. The worker's speed came out near zero, and that takes some 20 s of calm to fade. Meanwhile every allowance was nothing, and a late worker's slice held one turn.
The simulator's clock starts near zero, so no seed could see it.

That first report is now ignored, and the p99 was 4.6 and 12 ms, with no refusal. `a_new_workers_speed_does_not_depend_on_how_long_its_host_has_been_up` guards it.
**Earlier figures from real sockets may have been taken with this fault,** if their overload began within a gateway's first half minute.
