# Leads that testers had no time for

Each is from a model that tested the fixes between `42a71ac` and `3b2b77a`.

## Still open

None of these has been repeated. As reported, each is a delay or an explicit error, with no confirmed byte lost and no wrong answer.

| Part | Lead |
|---|---|
| Overload | Overloaded rooms run about 60 s behind even with ample memory, and their FINs can take over 45 s. Four members were reset under memory pressure. |
| Overload | From `finish` to `delivered` took up to 21 s, on a host with a load of 50 to 150. |
| Overload | In the fleet lab on 3 CPUs, 47 streams of moving phones stuck, probably for want of IDs, which is a known issue. |
| Restarts | With phones that lagged by seconds, 160 to 1,737 of 50,000 good handshakes ended by a reset, probably evicted after 3 s. With more CPU none did. |
| Sockets | Asking the kernel for a neighbour may wait for its routing lock. |
| Groups | An eager member at a round trip of 600 ms, in a room of 300 to 500 KB/s, is reset within 5 s. One round trip of that room is about all of `backlog_max`. |
| Groups | With a deploy each second and memory short, a vanished member froze its room for 10.8 s, against 0.8 s without. |
| Turns | Beside 600 writers that cancel, writers that are 10 ms late got a quarter fewer bytes after `a55a47a`. Under overload a download waited 3.2 s after `2c97dfb`, and 2.1 s before. |
| Turns | In connection windows of 2 to 4 KiB a download of higher priority gets 60 to 78%. Abandoned sends waited 8.4 s in one mix after `213fdef`, and 4.9 s before. |
| Paths | Phones with cuts and changes of port sometimes waited 2.4 to 5.5 s on a clear path. |
| Paths | On a clean 40 ms path and a noisy host, a post of 41 KB once took 2.3 s. Single sends on lossy paths waited 2.3 to 3.8 s. |
| Paths | About 100 waits of quinn phones passed their bound with no outage before them, mostly on lossy paths. |
| Deploys | With a 24 MB budget and slow members, relays on the handles were 7 s late, and 19 s with a deploy every 0.3 s. The strikes of whole connections still restart at each, as [members' did](bugs/deploys-9-strikes-restart.md). |
| Deploys | After one that adds `--gateways`, older phones' full-size IPv6 packets overflow the envelope for a while. |
| Disks | Hints that a frozen disk missed stay missing for up to 10 s. A failing `--detach` did not return within 10 s while its log was frozen. With every file frozen, a stop takes about 6 s. |

## Followed up

The leads about take-overs, hosted drivers and the systemd unit have [a page of their own](leads-take-overs.md). CI runs the h3 adapter and C#.

| Lead | What became of it |
|---|---|
| A close that crosses a freeze is `Ok` for an unsaved, unfinished stream | Real. [Fixed](bugs/watches-1-2-6-unsaved-bytes-forbid-a-commit.md), and parking has since replaced that code. |
| So is one whose bytes come as `harbor_async` stops a slow member | Real, and [fixed](bugs/stop-of-a-slow-member-drops-messages.md). |
| With cuts, closes after `Member::finish` confirm a stopped member | A lost stop gives that, but only for a FIN alone, to a reader that had every byte. One more message makes the close fail: `a_close_confirms_a_member_whose_stop_is_lost_…`. The tester's own run was not repeated. It stays, since a reader that takes a known length and leaves would fail its sender at random. The promise now says so. |
| Vanished phones held a drain for 21 to 23 s | Repeated, at 21.1 s, and [traced](drains.md#vanished-phones): a second, a flush and the close's repeats. Nothing is lost, and no end can tell them from phones in tunnels. One with an open echo now holds it to the deadline. |
| With 2 to 4% loss, a few peers of a close that was `Ok` got a timeout and no code | True, and a limit. Nothing acknowledges a close, and it is repeated only for a peer that speaks in the closing period. A quiet one that loses it has all the data, and then a true reset or timeout: `a_quiet_peer_that_loses_a_close_…`. |
| Under memory pressure, a graceful close had its echo stopped with code 1 | Repeated by a script, and [fixed](bugs/acks-7-close-evicts-its-own-gap.md). |
| `Listener::drain` aborts handshakes in flight | True, and ddf82da's rustdoc says so. `accept` has given `Stopped` by then, so nobody could serve them. The client gets the drain's code, and nothing is confirmed: `a_handshake_that_finishes_during_a_drain_hears_its_code`. To wait for them, `accept` would hang on each vanished phone. |
| A stopped member comes back after a take-over | Real in two ways, and [fixed](bugs/members-4-stopped-member-comes-back.md). |
| `join!` around a `recv_to_end` that has returned gives a successor an empty request | It was true. A stream now passes only while it is parked. |
| valgrind reports uninitialised bytes in `sendmmsg`, from `Generations::judge_rate` | Repeated, and a false alarm. That function only expands keys. In an echo of 3 MB of random bytes valgrind reported 29 errors, while the peer authenticated all 3,099 packets, none was lost and the echo was exact. A short program with ring alone draws no report, so which copy misleads valgrind is not known. |
| A replayed ClientHello may run the application's verifier | By reading, true, if it has a ticket with a client's chain: `vet_ticket` must ask before the server answers. No connection comes of it without the Finished, so it costs only the call. |
| `ddf82da` reset most eager members just after a roll-back | Those take-overs are refused. |
