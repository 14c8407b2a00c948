# The leads about take-overs, followed up

These were the rows of [the leads](leads.md) about deploys.

| Lead | What became of it |
|---|---|
| A successor may be unable to write hints until the old process's last calls end | **Real, and fixed.** The old process kept the file's lock until then. It now leaves the file at the commit: `a_successor_writes_its_restart_hints_while_its_predecessors_last_call_hangs`. |
| Kept scrape connections read 0 | **Real, and [fixed](bugs/kept-scrape.md).** |
| Take-overs with hosted drivers were never run | They work. The host's driver used to keep the address until it was dropped, and no longer does: `a_hosted_server_hands_over_and_lets_go_…`. |
| The systemd unit was never run | [It had a fault](bugs/drained-unit-comes-back.md). |
| 12 handshake timeouts after freezes of 2 s, although no dial failed | **Not repeated.** The guess was that a repeated Initial begins a second handshake. A gateway with 200 dials a second was stopped for 2 s, and then served on, or was replaced with 2 or 3 workers: no handshake failed in any of the three runs. `dials_that_wait_through_a_long_freeze_begin_one_handshake_each` holds dials in a true freeze of 1.5 s. A copy of an Initial that comes after its handshake has ended can start another in any QUIC server, and costs only that count. |
| A phone that was cut off as its handshake ended was reset 10 s later | **Right behaviour.** The server's handshake expires after 10 s without the Finished. With a shorter cut the phone is served through three deploys, and with a longer one it gets an error: `a_phone_that_is_cut_off_with_its_finished_…`. |
| A quinn phone, cut after its Finished, had no echo for 9 s and no reset after a restart | The same scene is served with our client. It was not run with quinn, whose probes back off for as long again as the cut. An unconfirmed client sends long headers, which draw no reset, so it ends by its timeout. Nothing is confirmed to it. |
| A roll-back took 25 s | That wait was version 1's, and is deleted. |
| 8 closes confirmed discarded bytes between deploys to and from ddf82da | Those take-overs are refused. Two of the eight were never traced, and their run cannot be made again. |
| 709 warnings that a stream fails; whether readers have ever saved does not pass; `join!` around `recv_to_end` | That code is deleted. A stream passes only while it is parked. |
| Late relays, rooms frozen by a vanished member, hints that a frozen disk missed, envelopes that overflow after `--gateways` is added | Not tried again. As reported, each is a delay, with no byte lost and no wrong answer. |

**Found on the way.** A connection that a *server's* endpoint had dialled can have no record. If its handler saved, it was in neither list, and
was dropped with no last call: its unread bytes were lost, and nobody told it that its own were. It now ends as "replaced":
`a_connection_that_the_server_itself_has_dialled_is_told_of_its_end`.
