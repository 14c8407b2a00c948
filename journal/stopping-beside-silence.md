# A stop takes no silence for consent

## The problem

A stopping gateway made four decisions on evidence that proved nothing.

| It took | For | Find |
|---|---|---|
| 0.4 s of a sibling's silence | A stop of the whole cluster, and closed the logs | [logs-1](bugs/logs-1-scale-in-beside-a-pause.md) |
| A dead sibling's last beat | An heir | [logs-8](bugs/logs-8-stop-beside-a-fresh-death.md) |
| Not having heard that the other copies leave | Their staying | [logs-3](bugs/logs-3-short-drain-ends-logs.md), [K9](bugs/K9-a-copy-killed-in-a-stop.md) |
| Its overtime | Leave to exit with a log's last copies | [logs-5](bugs/logs-5-last-holders-give-up.md), [K41](bugs/K41-supervisors-kill-a-waiting-gateway.md) |

## The rule

**A leaver gives up only what nobody who may be alive needs.**

- A silent member counts until it has been silent for 31 s, since its members are promised that a pause of 30 s costs nothing. Only then are logs [closed](closing-the-logs.md) beside it.
- A leaver that has finished counts until every member has been heard since, or is silent.
- While most voters are heard, no deadline releases a copy, since the planner is moving it.
- Without them, the deadline releases copies only if every member that may be staying holds its own.
- `moorline gateway` waits for logs as it does for messages, and asks systemd to wait too.

## The options

| Option | Why not |
|---|---|
| Close the logs at the leavers' deadline | With `--drain-timeout 0s` that is the same bug. |
| Release a copy once another copy has answered that it stays | It needs a new answer on the links, and would seldom apply. Without a majority two voters are out of reach, and among 64 rows one nearly always lists both. |
| Write the queue and each log's end to the disk, and exit | A second stored format, and a gateway must gather the ends from disks that may never return. |
| Close at once beside a silent gateway that had said that it leaves | It may be draining for another 25 s, and a hiccup would end its members' rooms. |

## Mistakes

- After `recover`, a stopping gateway waited 31 s for the voters that the operator had called lost. A member that has been silent since before every log no longer counts.
- With a very short drain, a leaver could end just before its paused sibling was found silent, and its vote then let the third go on alone. That third now waits for the silent copy.

Tests of real processes found both. A reading found a third: a leader that had just started began the 31 s again, so each step of a deploy beside a dead gateway waited.
A gateway now reports a silent member as late only once it is gone, and a planner that has never heard that member takes its word.

## What it costs

- Stopping every gateway beside a fresh death takes 31 s, and took 3. `moorline cluster remove` ends the wait.
- Of three gateways, one that stops beside a silent one waits as long.
- A gateway that is cut off with copies needs a second signal, or a mended network. It cannot know that the others have replaced them.

Five scripted tests had demanded that a stop beside a silent gateway end within 3 to 7 s, which is the bug. They now allow 31 s more, and new ones demand the wait.
Two others killed a gateway as soon as it might exit, without the shutdown that every exit has. Its siblings now take that for a pause, so those tests shut it down, and a new one kills it and allows the 31 s.
