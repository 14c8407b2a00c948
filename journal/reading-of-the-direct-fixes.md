# A second reading of the direct fixes

A model that wrote none of the code read the fixes since 0.2.1 (5c980406) to take-overs, streams, TLS chains and AF_XDP's routes, and tested them as a user.
It read f1f7948f, and ran that commit and 4d16da18. The new cluster and rooms were left out. The machine was overloaded, so no run says anything about delay.

## The proofs

These verdicts on [the limits of endings](limits-of-endings.md) and [of take-overs](limits-of-take-overs.md) are by reading. No browser's or quinn's run was repeated.

| Known issue | Verdict |
|---|---|
| known-8 | quinn's bug. Its test shows that our stop came in time, and the same miss against a quinn server. |
| pages-4 | Firefox's bug, on the recorded traces. |
| known-6, `delivered` | A limit. The server gets the same packets whether the page reads or not, and the rustdoc promises only the transport's ACK. |
| known-6, Firefox's dropped stream | **Not shown.** It has one observation, and no trace, test or second server. |
| known-13 | **A limit only in part.** It holds if every copy is lost until the closer has gone. That a client closes once, and that an abort is forgotten after three probe timeouts, are choices. |
| partings-3 | A limit on one gateway, if an earlier call does publish. **The proof does not cover other gateways' messages.** |
| known-4 | The loss is known-3's limit. **The silence is a choice:** the successor can see the death, and tells nobody. The proof's last paragraph was false, since a sender whose handler has passed keeps its connection. |
| ledges-10 | **No limit.** Some bound is needed, but these bytes are already held in the log. The reset comes from copying all of them into a smaller queue. |
| known-59 | **No limit.** The argument refutes one cure. `park` is given bytes that never change, and could put them in shared memory at once. Hosted workers on a slow thread are not argued at all. |

## Finds

1. **A certificate that had lost its first lines was skipped in silence.** With the leaf and `tail -n +3 intermediate.pem`, 0.2.1 says "a PEM section has no BEGIN line". The new search
   for skipped parts knew a certificate only by its first line, so the gateway started and no client trusted it. A damaged BEGIN line above lines of 40 characters did the same.
2. **`ConnectionRef::close` lost a handler's last publication.** After `turn.handle().close(..)` and then `group.publish(..)`, in `on_data` or `on_timer`, the member had nothing and the server had `delivered: true`. The rustdoc of 0.2.1 promises that message.
3. **A handler that pauses as 0.2.1 describes still compiles, and holds 256 times as much.** Four such streams held 33.5 MB after a second, with no warning. They were stopped between 25 and 45 s, with only a debug line in the log.
4. **A member that is finished after a take-over's last records hears what `on_taken_over` publishes,** and then gets a clean FIN. It is what remains of [batons-4](bugs/batons-4-successor-publishes-first.md): a publication first reads on to
   the last finish, but not while the logs are suspended. `a_member_that_is_finished_after_the_last_records_does_not_hear_what_on_taken_over_publishes` is expected to fail.
5. **By reading:** a failover dialled again after a drain with a code, which the manual of 0.2.1 offers as the way to end it. And a C program of 0.2.1 that binds lazily ends only at its first poll, since that symbol is gone.

## unkept-500124's "group leak" is a stall, and not the closes'

Before the last drain begins, gateway 0 has messages of two rooms, 207 and 247,490 bytes, set aside until a lost log's keeper says which it gave. After 140 s they still wait, and the gateway may not exit.
The replicas' code is as in 0.2.1, so the new timing only led the seed there. By reading, the desk ignores an orphan's answer while any gateway runs the release before, and in this mode all pose as that. This last step was not traced.

## The changed tests

The tests that have gone or been renamed were listed by name. The changes to those of the core, the browsers' layer, the library, the program and the C interface were read. Those of the cluster's simulator were only skimmed.

| Test | Verdict |
|---|---|
| `a_living_gateways_message_is_heard_although_logs_have_one_copy` | **Weaker.** It now shows the stall above, and nothing shows the loss. |
| The C interface's `check` | **Weaker.** It ran programs that were built on an older header, with guard bytes. Nothing does that for 0.2.1's header, of which three sizes are asserted. |
| The simulator's handlers | They all say that they have paused, so **no seed plays a growing window** or the stop behind it. Scripted tests do. |
| WebTransport's early streams | As strict for the two streams that can still come early. No test has a session that begins on 0.2.1, with its wider limits, and passes on. |
| The order of a turn's posts | They went with the feature. What replaces them demands an error at both ends. |
| known-14's | It demands `Unknown` in place of `delivered`, with good cause, and has three more cases. |
| The take-over and Retry samples | As strict. 0.2.1 issues Retry tokens with the key that is left. |
| `a_chain_that_no_client_would_read_is_refused` | As strict. Its 300 issuers must now differ, since repeats are dropped. |
| `a_stateless_reset_is_not_the_end_of_a_stream`, `a_second_signal_that_drops_unread_messages_says_so` | As strict. Each loses a race in its set-up, and asserts the same. |

## What held

Each of five runs played `harbor.toml` for 30 s through ten take-overs, nearly all between 0.2.1 and this release, with a changing count of workers. Rotation, key updates and moves between workers were forced, and one process was paused for half a second.
The phones check every byte. None had a wrong, stalled or reset stream, or an unexpected close, and every process exited with 0.

| Phones | Count | By WebTransport | Loss | Delay each way | New dials a second |
|---|---|---|---|---|---|
| The outside referee's | 2,000 | none | 0 | 0 | 19 |
| 0.2.1's | 2,000 | half | 0 | 0 | 19 |
| 0.2.1's, and 4d16da18's, a run each | 600 | half | 1% | 60 ms | 178 |
| 0.2.1's, against f1f7948f | 400 | half | 1% | 30 ms | about 120 |

- A successor with no keyring or another one was refused, and the server served on. So it did after a missing or malformed `--origin`, and a `--key-log` that could not be written.
- A gateway that has only inherited a fleet's keyring from 0.2.1, with no `--secret-file` of its own, hands it on without a proof.
- 240 simulated runs of messages with a length in front, around the windows' edges, with up to 5% loss and with a `receive_limit`, had no error and no wait of over 3 s.
- Fourteen other chain files were served, or refused with a cause.
- The scripts for a balancer's IPv6 address, AF_XDP on a routed address and on one of host scope, and the two chain files pass. Those for a VRF and a bond need a virtual machine, and were not run.
