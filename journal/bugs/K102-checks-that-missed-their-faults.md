# K102: checks that passed with their fault planted

**Found by** a model that reviewed the journal. Each fault was planted again, several at a time in one build, and each check was seen to fail.

| Check | Why it had passed | Change | With the fault |
|---|---|---|---|
| A4, `streams_move_soon_after_a_pause_…` | Not traced. It fails on today's code. | None | Nothing moves in 2.05 s. |
| A21, `it_recovers_from_everybody_changing_network_at_once` | The same | None | A delay of 529 ms, where 10 are allowed. It passes with the other plants alone. |
| A6, `readers_on_slow_links_with_deep_queues_…` | Keel keeps the queues short, so the budget was not reached. | It also runs under CUBIC. | The budget is passed. `a_reader_that_takes_long_over_its_backlog_…` shows the reset. |
| Seed 112082297 | No scripted test | `a_probe_for_a_larger_size_takes_no_room_that_repairs_need` | 50 ms in place of 33 |
| Seed 117060391 | The same | `a_repair_that_follows_an_overdue_flight_passes_a_narrowed_path` | Both full repairs are lost. |
| The audit, `close-claims-delivery` | The plant touches only unfinished streams, and the server finished all of its. Loopback also lost nothing. | Half of those streams stay unfinished, and half of the quinn phones that ask for one lose its first packets. | `true confirmation` 42 times in `--quick` |
| The audit, `token-under-wrong-key` | Only an ID that is minted singly, before the reissue, is wrong. At 2,000 moves a second a reissue came before a phone had used its spares. | The plan `rotations` has 10 moves a second and seven kills. | `owed reset` 53 of 558 |

Both runs of the audit broke no rule without the plants. `--quick` does not play `rotations`, so in CI only the simulator can catch that fault.

**Wrong guesses.** Losing the last write was not enough for `close-claims-delivery`: that run broke only `no repairs` and `true cause`, since the plant also
upsets the streams' own counts. The first two scripts for 117060391 passed with the fix taken out, because an early repeat or the first ACK had one small packet repaired alone.

**Cost.** The full audit has a ninth server.
