# What `/readyz` promises

## The problem

An operator restarts the next gateway when the last one is ready. [A record](first-record-of-shards.md#after-the-fixes) did that with wiped disks and no `--id`, and the cluster lost its majority for good.
A wiped gateway returns under a new number, its dead disk kept its vote for 5 s, and `/readyz` said only that rooms worked. The same gap lost logs: a gateway was ready while shards were still a copy short.

## Options

| option | outcome |
|---|---|
| Give a silent voter's vote away at once | Not enough alone. The new process is admitted before the old one has been silent for 0.4 s. |
| Wait for the repairs, and keep the 5 s | Not built. Each wiped gateway would take over 5 s. |
| Ready while no shard is short | Not built. In an overload some always are, so no gateway could be added when one is most needed. |
| The gateway judges by its plan and a timer | Not built. Only the leader knows that it has looked. |
| **Both: the vote passes at once, and the leader says when a process is settled** | Built. |

A process is settled once the leader has seen all of this:

1. It is admitted, and its Raft runs, unless its disk has failed.
2. Every member that is `Up` has been heard since this process first was. So none died before it began.
3. The voters are those that the leader wants, and the planner has nothing to change.
4. Each shard that was being refilled at that moment has since been whole, or as whole as the planner wants it.

What cannot be repaired, such as a stranded shard or a dead voter with no replacement, holds nobody up.

Five real gateways under phones, killed and wiped in turn, were each ready after 0.8 to 1.3 s, in a debug build. The restart of one of 4 to 40 idle gateways took 0.2 to 0.7 s, and twice 2.8 s on a starved machine.

## Wrong guesses

- The first rule took the vote from any voter that the *leader* did not hear. One that was cut off from the leader alone then lost its place to a dead one. It must be silent to the relays too.
- A gateway with a frozen disk was kept as the fifth voter, as a dead one is for a minute. One that says that it cannot vote is no longer awaited.

## Limits

A cluster of one or two has one voter, and a second would not help. If that disk is lost in a crash, it takes `recover`. A clean stop passes the vote on.

## The gateways that did not exit

In that record five gateways had not exited 60 s after SIGTERM. Killing three of five under load gave the same. Without a majority no dead copy is dropped, so stock phones' messages stay unconfirmed, and a gateway does not drop
those by itself. It logs what it holds, and which voters are missing. A second signal ends it with 1. With no unconfirmed message, both survivors exited with 0 at their deadline.
