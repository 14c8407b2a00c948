# Dead, or cut off

[One cluster](one-cluster.md) cost four kinds of recovery that 0.2.0 had. This asks of each whether a rule could give it back. In each proof some gateways
hear, and have stored, the same in two histories. If they come in by themselves in the first, there are two clusters in the second.
`crates/moorline-sim/tests/cluster/look_alikes.rs` plays both. The first of each pair is the old demand, and is expected to fail.

## A power cut that one machine does not survive

B and C start with the list A, B, C, and A is silent.

| history | the right answer |
|---|---|
| All three were a cluster, and A is dead. | Come in. |
| A is a cluster of one, B and C are being added, and the network is split. | Stay out. This is K7. |
| B and C were down, so the operator restarted A with a list of itself. They are repaired and put back, and the network is split. | Stay out. |

A note in the state directory, that this list was in force, tells the first from the second. It cannot tell the first from the third: B and C were down when A went on alone,
so they have stored the same. Two machines that are restored from a backup after the list has grown are a fourth such history. So the note was not built.
It would hold only if operators emptied the directory of every machine that they put back, and would give two orders with no error when they forgot. The present price is loud:
the log names the machine, gateways go on serving, and one edit and SIGHUP end it.

## A dead majority that is removed one by one

A, of three, hears nobody. It is given a list without C, and later one without B. Either both were stopped, or they are cut off and have missed both lists.
0.2.0 let A in, and promised nothing in the second case. Now [reloads never give two clusters](one-cluster.md#what-no-rule-can-give), so A waits for the operator's word.

The cluster's seeds demanded both, each in one of their two halves. About one seed in 1,500 then met this history: [the trace](bugs/seeds-18-dropped-majority.md).

## One of four dead judges is removed

Of twelve, judges 0 to 3 are silent, and the others get a list that lacks only 0. Five of its eight judges are alive. But 0 to 3 may be cut off, and be given the list 1, 2, 3.
They have half of the old judges and all of that list, so they come in, by the same rule that lets anybody remove half of the judges. One of the two recoveries must go.
The one that stays needs a list that names only living machines.

## Other options, weighed by reading

| option | why not |
|---|---|
| Let a change pass a listed gateway that is silent | It keeps the retired judges. One more that starts beside it with an empty disk and the old list learns those, and they are a majority. |
| Do so only while majorities still meet those of the last list that all had | It allows one step, and the seeds that fail take two. |
| Remember that a removed judge had heard of its removal | It may since have been put back by a list that never came here. |
| Break a tie of halves by a fixed judge | Then the other half can never be removed. |

## What stays of K7

- **A fresh start while unlisted gateways run behind a split.** Those that start hear the same as at any first start, and those that run the same as when a minority dies.
  Both must be in. Where the two sides hear each other at the start, [it is now one cluster](bugs/known-7-fresh-start-beside-a-cluster.md).
- **Two live judges with one number and one address**, as when an address fails over between the halves of a split network. Of three, 1 hears one twin and 2 the other. Each side hears the same as when
  its twin is the only one, and the third gateway is dead. Both must be in. Twins at two addresses [are now told apart](bugs/known-7-replaced-judge.md).

### Could the state directory refuse that start?

It could note the judges in force, and a start that drops a silent majority of them could then wait for [the operator's word](bugs/stewards-3-recovery-restart-never-ends.md). That was weighed by reading, and not built.
It cannot pass the test: a machine may come back with an empty disk, and then has what any first start has. The directory is on a tmpfs by default, so a reboot empties it too.
A flag that permits founding is the same word as the start itself. What could be refused without a disk now is: a rolling restart with such a list, since each new process learns the old judges from one that still runs.

## More pairs of histories

Each of these also has an expected failure. In each, one gateway hears and has stored the same in both histories, and owes opposite answers.

| issue | the history of the failing test | its look-alike, and what that is owed |
|---|---|---|
| known-28 | A packet comes with this gateway's number and an unknown ID. Its twin has the connection. | The other machine is dead, and this one has replaced it. P2 owes a reset at once. |
| known-34 | A start with no state finds a retired secret that the last process had erased. | The last process was killed before it read that keyring. P2 owes its phones resets, which only that secret gives. |
| known-26 | For 7 s a new gateway hears no answer from a sibling that has yet to start. | The sibling is cut off for good. Members are owed code 3 by then, or they stall in silence. |
| known-20 | For 3 s a source hears nothing from a target that has died with its record. | The target is paused, and will serve the phone. A reset would end a live connection, and give its token away. |

A mark in the ID [cured one such pair](bugs/ops-15-going-back-resets-moved-phones.md), since there the histories differed before the ID was issued. In these they part only afterwards.
A mark of the machine would spare a twin's phones only by leaving a replacement's to time out. Nor could the twin serve them: their packets come to it, and its siblings' lists have one address for the number.
