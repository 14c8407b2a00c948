# K14: wrong or missing reports to operators

**Found by** models that reviewed the journal, and ran the audit and the fleet's lab. It has five parts.

| Report | Cause | Now | Test, and what it gave before |
|---|---|---|---|
| Junk hid the warning of an unknown secret | Every other unreadable packet counted against it. | It takes 8 repeats of such IDs in a minute. Nothing counts against that. | `random_packets_draw_no_warning_and_clients_among_them_draw_one_a_minute`: no warning with one client's packet in 1,000. |
| `connections` read low in a move | It summed the partitions, and a moving connection is in none. | The total is the directory's count. | `a_connection_on_its_way_to_another_core_is_counted`: 0 of 1. |
| LOAD left out new handshakes | The metric was the scheduler's own figure, which must leave them out. | The metric adds them. The scheduler's figure is unchanged. | `a_worker_that_is_full_of_new_handshakes_reports_that_as_load`: 5.5% on a full worker. |
| The log dropped lines | Its queue is bounded. | `log_lines_dropped_total` counts them. | `a_gateway_exits_although_its_output_is_stuck_and_its_log_queue_full`. There was no such series. |
| Untouched gateways opened envelopes | See below. | The counts are true. | `random_bytes_that_name_a_sibling_are_forwarded_by_chance_and_end_nothing` |

**The warning.** A client that gets no answer probes under the same ID, and random bytes never repeat. A table of 4,096 IDs, made at the
first such packet, was [once refused](../reviewed-faults.md#c7s-warning-was-not-always-true) for its size, which is 16 KB. Comparing the config IDs'
counts needs no table, but a flood's noise still hides a few phones. A scanner that repeats bytes of our form draws the warning, as it did before.
A flood must now push an ID out of the table before each of its repeats.

**Envelopes for random bytes have no fix.** An ID is one block with all 128 bits in use, and the released IDs must stay good. So a gateway cannot tell
a sibling's ID from random bytes that decrypt to its number: one packet in 256 × 65,536 for each sibling and secret. The test shows that each is forwarded, opened and answered with one reset,
and that no connection suffers. That the [36 socket errors](../forty-gateways.md) were those resets, sent from an address that the sibling lacked, is still inferred.

**Lost records have no fix either.** A reader or a disk that has stopped leaves three choices: unbounded memory, a worker that waits, or loss. A qlog
trace already ended at its first refused record, with one warning for the process. The log's loss was silent, and is no longer.

**Cost.** Not measured. The total of `connections` takes the directory's lock, which each Initial took already. `load_permille` reads higher in a rush of handshakes.
