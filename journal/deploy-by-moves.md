# A deploy on one machine by moves

## The problem

A take-over freezes every connection, which delayed messages by 317 ms at 140,000 phones, and a cluster refuses it. A move pauses one connection at a time.
If moves won at 50,000 phones, the freeze and its 4,000 lines could go.

## The trial

The commit "Try a deploy on one machine by moves" has the script. The successor starts on the same cores, and forms a cluster of two with the old process. A route then gives it every packet, as if it had taken the sockets, and the old
process evacuates. That is the real design's flow of packets, but by a bridge in place of loopback. The freeze ran behind the same router. A local group's member cannot move, so only the freeze had local rooms.

These ran under the referee with `harbor.toml`, on a quiet machine. Each row is one valid run, and none ended a connection or a stream.

| 50,000 phones | way | cores | p99, p99.9, worst, ms | messages over 50 ms |
|---|---|---|---|---|
| 4 workers, which the router's work filled | Moves | 3.98 | 2,583, 3,219, 4,078 | 1,272,503 |
| | Freeze | 3.96 | 258, 372, 703 | 733,389 |

That pair is an overload with either way. With 20,000 phones on a busy machine, in two alternating pairs that the referee called invalid, the worst delay was 145 and 99 ms with moves, and 95 and 100 with the freeze.
Moves had a message over 50 ms in three seconds of each run, and the freeze in one and two. 50,000 phones with cores to spare, and more than 50,000, were not measured.

## The choice

Moves did not beat the freeze, so it stays. Moves have both processes pay for forwarding, links and new IDs for seconds on end, on the same cores. A clustered gateway still deploys by a restart.
