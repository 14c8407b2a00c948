# Safe defaults in take-overs

A review of the manual found caveats behind which a default loses, misleads or leaks. These are the ones about take-overs. Cures that rested on [the seal](the-seal.md) were void.

## Made safe

### A waiting publication could drop its message

`publish_waiting` returned `()`. With no successor, or after a cluster's shutdown, it returned without publishing.

| Option | Verdict |
|---|---|
| Wait for ever | The task keeps its stream, so the process never exits ([offers-5](bugs/offers-5-old-relay-tasks-never-end.md)). |
| Return a `Result` | `member.publish_waiting(..).await;` still compiles, with a warning, and still loses. `poll_publish(..).is_ready()` does not even warn. |
| Panic, beside a new call with a `Result` | An ordinary shutdown would panic, and end a program that aborts on panics. |
| **A `Result` under a new name** | Chosen: `publish_or_wait` and `poll_publish_or_wait`. Every old caller stops at compile time, and the upgrade is a rename and a `?`. |

The error is `SendError::GroupLost`, which `confirmed` already gave after a shutdown.
Tests: `a_hand_over_says_so_if_the_successor_has_ended_before_it_had_everything` and `a_shutdown_ends_the_wait_for_a_confirmation_and_nothing_is_accepted_after_it`.

### Any process of the user could take over

It was given the secrets if it was in the same PID namespace. Now a successor must prove one of the live secrets. 0.2.1 already sends and checks those proofs, so no message has changed.

- **A server that was given no keyring keeps the old rule.** Its secret is random, so nobody could prove it, and the manual's first example would stop working. That secret
  guards only this server, where a keyring guards the fleet. A proof of the TLS key would fail from 0.2.1, and whenever a deploy brings a new certificate.
- **So do an old process's amendments.** It is given nothing, and its secrets may have been retired while it waited. Refusing it would lose data.
- To replace every secret at once, the running server must load the new keyring first. The refusal says so.

Nine tests that stand between two real gateways failed at first, and three more hung. Their relay had passed on proofs that hold only on their own line, and the namespace had let it in.
It now makes its own from the keyring. Tests: `so_does_a_process_beside_the_gateway` and `a_gateway_without_a_keyring_is_not_taken_over_from_another_container`.

### A successor without `amend` confirmed the amendment

The default `Service::amend` did nothing, and the old process was told that all had arrived. So was it by a listener without `carry_over`. Both now refuse, so `is_complete` is false
and the log says why. A panic would have done that with no new code, but ends a successor that aborts on panics. Test: `a_hand_over_says_so_if_the_successor_has_no_amend`.

### A close that came too late claimed to have closed

After the commit, `close_reason` gave `Closed` for a connection that lived on, until its tasks were told `Moved`. That can take seconds. It now gives nothing until then.
Test: `a_close_or_abort_after_the_commit_does_not_claim_to_have_closed`.

## Safe as they are

**`reset` and `stop` on the handles.** They need the stream, and a connection passes only while all of its streams are parked. `resume` gives `Moved` in place of the stream.
So after the commit they can be called only on a connection that stayed behind, and has ended with an error.

**`Member::finish` in the drop of a handler that has passed.** The drop says that the handler has moved, and not that its player has left. If that finish followed,
every deploy would end all rooms' streams with a clean FIN. `but_not_one_in_such_a_drop` holds this.

**Ignoring `is_complete`.** By then each loss has an error in the log, and nothing is left to try. `moorline gateway` exits with 1.

## With no safe default

### `close` and `abort` after the commit

They do nothing. The log could carry them, as it does in the freeze. But programs write `if serve(&connection).await.is_err() { connection.abort(..) }`, and `Moved` is such an error.
They also close what they list as they exit. If those calls followed, a deploy would close every connection that it had just passed, and the library cannot tell them from a kick.

So the caller is told instead. `ConnectionRef` gives `Gone`. On the handles `close` gives `Moved`, and so does `closed` after an `abort`. A stay makes either certain.
A `Result` on `abort` would only add a warning, for phones too, whose connections never move.

### An exit before `hand_over`'s callback

That is a kill by the program's own hand, so [known-4's argument](limits-of-take-overs.md) holds. What the library can see is covered. `accept` ends only when the process may exit,
accepted calls are in shared memory, and dropping the server waits up to 10 s for the rest. It cannot wait for tasks there, since they may need the thread that drops it.

### Shared state without `amendment`

On the handles `SharedState::amend` is required. A `Service` that has `pause` and no `amendment` loses what its last calls change. The library does not know that state, so it can neither
see a change nor merge one. Calling `pause` twice would break its contract, and skipping the last calls would lose acknowledged bytes. Requiring the method would stop every service, and most would write it empty.

### Parking with bytes in a buffer

`park` takes the stream by value, so the compiler refuses it while a `BufReader` or a codec has the stream. What remains is `into_inner`, which drops the buffer, and bytes in a channel.
A count of consumed bytes was proposed. The library would have to keep every byte after it was read, until the next `park`, and the count would come from the same program that forgot its buffer.
"All that was read" is the count that everybody would give. `when_readable` already leaves half a message unread, so no buffer is needed.

### A stale `save`

`save` is called again only after a turn, so what another thread changes in a handler passes as it was.

| Option | Verdict |
|---|---|
| Save again in debug builds, and compare | It reports, and saves nothing. Few deploys run on debug builds. |
| Save every handler again in the freeze | It is exact only if `pause` stops those threads, and by default it does not. Every idle connection then lengthens the freeze, which [is too long already](open-bugs.md). A handler that saves a clock reading has all connections copied in it. |

Neither was built or timed. The second would shrink the span from seconds to milliseconds, and is the one to try if the freeze gets short enough. A handler that changes only in its turns,
as by `ConnectionRef::message`, is always exact.
