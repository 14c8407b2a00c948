# Leads that testers had no time for

Each is from a model that tested the fixes between `42a71ac` and `3b2b77a`. None was repeated or traced.

| Part | Lead |
|---|---|
| Take-over | With a 24 MB budget and slow members, relays on the handles were 7 s late, and 19 s with a deploy every 0.3 s. [Members' strikes](bugs/deploys-9-strikes-restart.md) did restart at each. Those of whole connections, under memory pressure, still do. |
| Take-over | One quinn phone, cut after its Finished amid deploys, had no echo for 9 s and no reset after a restart. That run's faults raced each other. |
| Overload | Overloaded rooms run about 60 s behind even with ample memory, and their FINs can take over 45 s. Four members were reset under memory pressure. |
| Restarts | With phones that lagged by seconds, 160 to 1,737 of 50,000 good handshakes ended by a reset, probably evicted after 3 s. With more CPU none did. |
| Overload | From `finish` to `delivered` took up to 21 s, on a host with a load of 50 to 150. |
| Overload | In the fleet lab on 3 CPUs, 47 streams of moving phones stuck, probably for want of IDs. |
| Handshakes | A replayed ClientHello may run the application's verifier. Asking the kernel for a neighbour may wait for its routing lock. |
| Sockets | valgrind reports uninitialised bytes in `sendmmsg`, which it traces to `Generations::judge_rate`. It may be a false alarm from ring. |
| Deploys | A roll-back took 25 s on a path without loss, as if a close had been missed. A phone that was cut off as its handshake ended was reset 10 s later. |
| Groups | An eager member at a round trip of 600 ms, in a room of 300 to 500 KB/s, is reset within 5 s, as on `ddf82da`. |
| Turns | Beside 600 writers that cancel, writers that are 10 ms late got a quarter fewer bytes after `a55a47a`. Under overload a download waited 3.2 s after `2c97dfb`, and 2.1 s before. |
| Paths | Phones with cuts and changes of port sometimes waited 2.4 to 5.5 s on a clear path. |
| Turns | In connection windows of 2 to 4 KiB a download of higher priority gets 60 to 78%. Abandoned sends waited 8.4 s in one mix after `213fdef`, and 4.9 s before. |
| Paths | On a clean 40 ms path and a noisy host, a post of 41 KB once took 2.3 s. Single sends on lossy paths waited 2.3 to 3.8 s. |
| Groups | With a deploy each second and memory short, a vanished member froze its room for 10.8 s, against 0.8 s without. `ddf82da` reset 29 of 30 eager members just after one overloaded roll-back, and for another tester 21 of 80 in two runs of three. |
| Deploys | For 1 s after one, kept scrape connections read `moorline_connections 0`. Hints that a frozen disk missed stay missing for up to 10 s. After freezes of 2 s, servers reported 12 handshake timeouts although no dial failed. |
| Deploys | Between deploys to and from `ddf82da`, 8 closes confirmed bytes that were sent after the reader had left. `ddf82da` sent them in the six that were traced, which is a known issue. |
| Deploys | After one that adds `--gateways`, older phones' full-size IPv6 packets overflow the envelope for a while. Whether a listener's readers have ever saved does not pass to its successor. |
| Deploys | With `AsyncRead` and `save`, deploys logged 709 warnings that a stream fails, yet no phone saw one fail, and the record lost nothing. A successor may be unable to write hints until the old process's last calls end. |
| Paths | About 100 waits of quinn phones passed their bound with no outage before them, mostly on lossy paths. |
| Disks | A failing `--detach` did not return within 10 s while its log was frozen. With every file frozen, a stop takes about 6 s. |

The last testers did not run the h3 adapter, C#, the systemd unit, or take-overs with hosted drivers.

## Closes and drains that were followed up

| Lead | What became of it |
|---|---|
| A close that crosses a freeze is `Ok` for an unsaved, unfinished stream | Real. [Fixed](bugs/watches-1-2-6-unsaved-bytes-forbid-a-commit.md), but for a reader that waits for more. |
| So is one whose bytes come as `harbor_async` stops a slow member | Real, and [fixed](bugs/stop-of-a-slow-member-drops-messages.md). |
| With cuts, closes after `Member::finish` confirm a stopped member | A lost stop gives that, but only for a FIN alone, to a reader that had every byte. One more message makes the close fail: `a_close_confirms_a_member_whose_stop_is_lost_…`. The tester's own run was not repeated. It stays, since a reader that takes a known length and leaves would fail its sender at random. The promise now says so. |
| Vanished phones held a drain for 21 to 23 s | Repeated, at 21.1 s, and [traced](drains.md#vanished-phones): a second, a flush and the close's repeats. Nothing is lost, and no end can tell them from phones in tunnels. One with an open echo now holds it to the deadline. |
| With 2 to 4% loss, a few peers of a close that was `Ok` got a timeout and no code | True, and a limit. Nothing acknowledges a close, and it is repeated only for a peer that speaks in the closing period. A quiet one that loses it has all the data, and then a true reset or timeout: `a_quiet_peer_that_loses_a_close_…`. |
| Under memory pressure, a graceful close had its echo stopped with code 1 | Repeated by a script, and [fixed](bugs/acks-7-close-evicts-its-own-gap.md). |
| `Listener::drain` aborts handshakes in flight | True, and ddf82da's rustdoc says so. `accept` has given `Stopped` by then, so nobody could serve them. The client gets the drain's code, and nothing is confirmed: `a_handshake_that_finishes_during_a_drain_hears_its_code`. To wait for them, `accept` would hang on each vanished phone. |
| A stopped member comes back after a take-over | Real in two ways, and [fixed](bugs/members-4-stopped-member-comes-back.md). |
| `join!` around a `recv_to_end` that has returned gives a successor an empty request | By reading, true. The task has the bytes and awaits with no `save`, as it can after any `recv`, and the library cannot see that. |
