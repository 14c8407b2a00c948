# An allowance for players who come during a surge

## The problem

Habits are learnt only while a worker copes, so a player who connected during a surge had none. It was lent four even shares, about a fifth of what a racer uses, and then waited with the surge: 1.3 to 1.8 s at p99.

## Options

| Option | Outcome |
|---|---|
| The gateway calls `set_allowance` on a join | 42 and 52 ms in an earlier experiment, but every application would have to, and beside large rooms it made things worse. |
| Lend the habit of the room's members | Not built. A new match has no member with a habit. |
| Lend to every flow whose habit is still young | Phones that had connected just before a surge all borrowed, and three scenes of loud halls stalled for 3.9 to 6.6 s, against 2.4 to 3.7 without. |
| Lend while light flows take under half of the worker | Not built. Reading a surge takes about that much by itself. |
| **Lend to those who connect or join a group while the worker does not cope, up to an eighth of it for all** | Below. |

A borrower is allowed the most that any flow is, and its habit follows its use. When borrowers have asked for their eighth, each keeps the habit that it has formed, and no more is lent in the next 50 ms.
A member of the surge can get in by reconnecting or joining, but all such together get only that share and its headroom.

| In `tests/load/neighbours.rs` | Without | With |
|---|---|---|
| Four players connect and begin a match: p99 | 3.8 s | Under 50 ms, and 3 to 6 at lower rates |
| Four idle phones join a room: p99 | 4.0 s | Under 50 ms |
| Sixty loud newcomers: the regulars' p90, without and with the bound of an eighth | 33 ms | 19 ms |

**A wrong first version** counted only the work of borrowers' turns. A waiting datagram is charged on arrival, so the bound never held. Removing the bound changed nothing in its test, which is how we knew.
