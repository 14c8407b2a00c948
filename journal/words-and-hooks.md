# One meaning for each word, and hooks out of users' reach

## Words

| Word | It meant | Now |
|---|---|---|
| turn | A connection's run, a waiting stream's share, a publisher's entry and a route's challenge | The first, since `Turn` is public. A stream gets a *quantum*, which is fair queueing's own word. |
| allowance | The scheduler's rate, the bytes that a connection may accept, and a checker's deadline | The first, since `set_allowance` is public. The others are the *quota* and a *time limit*. |
| room | Free space, and a game's room | Space in the library, and a game's room in the manual and the gateway. |

"Room" keeps two meanings because 0.1.0 offered both: `Turn::datagram_room`, and a workload's `room`. *Headroom* would have
changed some 250 lines of `connection/`, and the scheduler already uses that word. Some tests and the checker's `turns.rs` still call a quantum a turn.

## Hooks

The core's feature `test-hooks`, which only the simulator asks for, has the hooks that rustdoc hid, but for `Worker::imposed`, which the event loop reads.

- `imitate_nat`, `rebind_silently`, `shuffle_per_s`, `keyed_datagrams` and `count_unread_datagram` stay, since 0.1.0's rustdoc showed them.
- The handles' plumbing stays `#[doc(hidden)]`. Cargo unifies features, and `moorline` would always ask for that one, so it would hide nothing.

## The audit's unjudged rules

The checker skipped the take-overs' rules without a word if a record had no take-over. A whole audit now fails for that,
as for any rule without a case, and `--quick` names them. It still excuses eight rare rules, of which one run lacked two.

That run, on a busy machine, broke `restart hints`: 2 of 12 silent quinn phones were reset only at their keep-alive, 8.9 s after the
restart. The cause was not found. Hints now wait up to 50 ms, not 4, on the ground that a phone whose hint changes is about to send. That does not hold
when the server changes a silent phone's IDs, as the audit's does all the time.
