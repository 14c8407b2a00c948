# A move that has no answer

This replaces the rules of [lost-moves.md](lost-moves.md).

## The problem

A source gave its record back once the target was out, or had been out of reach for 35 s. But a target that is cut off goes on serving. In four runs with a cut of 4 s, both
gateways stored the bytes of 10, 2, 18 and 3 phones. A target that was only paused cost up to 64 healthy connections.

## Options

| option | result |
|---|---|
| Give back sooner, so that tasks have time before an exit | Not built. It repeats more. |
| A second round, in which the target serves only after the source's go-ahead | Not built. The doubt moves to the go-ahead. |
| **Keep the record until its answer, or until either process has ended** | Built. The target already remembers its answer. |

A process has ended if another has its number, or if it is out and off the list. A source that shuts down gives its records back too.
The price is that a dead target's phones are reset only once it is replaced, and that a leaving source [waits for the idle timeout](bugs/known-20-dead-target-holds-an-exit.md).

## After a kill

Nobody can know whether the target has acted. These were weighed by reading, and only the last was built.

| option | result |
|---|---|
| Give the record back with a mark | It was so. A program that never looks does the work twice. |
| Give it back only to those who ask | The same program loses the work. |
| Declare each state clean, and have a hook for the others | Two settings, where a hook that does nothing says the same. |
| **A state keeps its connection unless there is a hook** | A program that never looks is slower to deploy, and never wrong. |

## The search

The issuer of a name searches for it if its own record was given back, or if a gateway says that it was relayed a packet for a connection that it lacks.
Searching at each restart would cost 160,000 questions among 400 gateways, so it waits for such a packet.

1. It asks every member of one view. Each says which of the names a connection has there, or a record that a refusal could restore. Each answer changes that member's pass, so a record on its way to it is refused.
2. A connection that went to a member after that one's answer has made a later move, of which its source tells.
3. A gateway that is out closes what has others' IDs before it is in again.

So a name that nobody has, and of which no later move is known, is dead. 0.2.0 does not say what it has. If it answers, only the names of the issuer's own unanswered records are forgotten, as before.

My first plan was to note the holder's process with each name, and to forget the name once that was replaced. That is unsound: the holder claims a name before it has loaded the record, and its refusal may still be on its way to a third gateway.
