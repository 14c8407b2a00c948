# A record leaves only for a granted place

## The problem

A target was asked only whether it runs. So a full one refused 8,608 records in one run of 35 s, and each refusal restarted a phone's tasks. One that never accepted took 57 to 73 of 240 phones.
An evacuation bound each connection to the less busy of two siblings, and drained 47 of 100 phones beside a third that had room.

## The design

`Sync` asks for so many places, and `Synced` grants some. One count decides that and the invitations: free connections, memory, the backlog, accepting, and a local address.
Newcomers leave granted places free. A partition uses its grant in one step and returns the rest, so no timestamp has to say that an answer is recent. A place that is neither used nor returned is free after 1 s.

An evacuation's connections have no target. A partition asks the better of two siblings, and another after 50 ms without an answer, or if over 64 wait.

`restore`, `admit` and the client policy must see each record, so refusals remain. They are remembered for each connection.

| option | why not |
|---|---|
| Withdraw the pass while full | Many sources still overbook the last places, and each change is a message to all. |
| Back off for each link | One client that a sibling will never admit would stop all moves to it. |
| Grants that all partitions share | A leftover is no sign of life, so it needs an age again. |
| Always ask for 64 | Connections that cannot move would keep newcomers out of a nearly full target. |
| Register a slot for each grant | They would count among `connections`. |

Only the design above was built, and it was not timed against the old one.

## With 0.2.0

The counts are trailing fields, which 0.2.0 ignores. Its bare `Synced` counts as a grant of all that was asked. Its records come without a grant, and are adopted if there is room.

Three gateways behind ECMP were restarted in turn from 0.2.0 to this build, and then back. All 600 phones stayed connected, each new process adopted about 200, and no move was refused.
