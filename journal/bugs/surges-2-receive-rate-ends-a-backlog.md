# surges-2: with a receive rate, a gateway's own backlog still ends connections

**Found by** a model that tested the overload fixes. **It is open.** It is what known-44's fix leaves, and 7b5fbde3 has it too.

**How it shows.** 600 phones send 16 KB a second each to a gateway with a budget of 8 MiB and `--receive-rate 30000`, which is starved of CPU for 7 s. Nobody is ended meanwhile.
Once it has its CPU back, 386 to 519 are, in 4 of 4 runs. It then holds 8 to 14 MiB, and `docs/limits.md` says that its own backlog ends no stream under 21. Nobody was ended with no rate (two runs), or with 64000 (one).

**Cause, by reading.** Catching up empties the rate's bucket. `is_held_by_rate` then takes the excuse of [our own backlog](../our-own-backlog.md) from bytes that the gateway's lateness piled up.

**Fix.** None was tried. Bytes that wait only for the rate must still count: `bytes_that_wait_for_a_receive_rate_stay_within_the_budget`.

**Test.** `nor_does_it_with_a_receive_rate_of_twice_what_phones_send` plays a tenth of that scene, and is expected to fail: 49 of 60 are ended, with memory under the stated bound throughout.
Its control, with no rate, is `catching_up_after_a_surge_ends_no_connection`.
