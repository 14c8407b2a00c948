# Checking the log

## The problem

[The log](in-sync-copies.md) promises one order, no gap, no repeat and no loss through any two faults. The prototype's checker passed 5,400 seeds of a design in which a split had two orders, since it
compared entries only within a log. Its planted bugs were switches in the product's code.

## The simulation

`SEEDS=0..400 cargo test -p moorline-log --test simulation -- --nocapture` plays real nodes and the real planner in steps of 1 ms, with a made-up room whose items carry a digest of all before them.
A node is flushed only when it asks, so a lost wake-up is a stall. A link gives a gapless beginning of what it took, and its two ends learn of its end apart. The Raft group is a model: it needs most
voters, and takes 620 ms to replace its leader.

The checker sees only what gateways submitted and were told, and the committed plans. Beyond order, gaps and repeats, it demands that:

- a command submitted after anybody heard an entry comes after that entry;
- **no command submitted after a log was replaced is confirmed in it**, and no log is replaced while a listed copy lives;
- once faults end, all is answered, every shard has three copies in different zones, loads are even, rooms are forgotten, and every node sleeps and holds little memory.

Except in the split, the power cut and the mixed faults, no gateway may have a gap or lose its seats. Only the last two may lose a log.

| Faults | Seeds | Failed | Others' longest wait: median, worst |
|---|---|---|---|
| One: a kill, pause or cut | 132 | 0 | 0.35 s, 0.66 s. Over 0.6 s is allowed only for Raft's leader. |
| One slow or lossy gateway | 82 | 0 | 0.35 s, 0.97 s |
| A quick restart | 49 | 0 | 45 ms, 0.68 s |
| A leave, a new gateway, or broken links | 137 | 0 | 15 to 23 ms, 45 ms |
| Two of a shard's copies | 400 | 0 | 0.66 s, 0.91 s |
| Two that are deaf, slow or lossy | 400 | 0 | 0.65 s, 1.4 s |
| A zone killed or cut off | 400 | 0 | 0.39 s, 0.67 s |
| A rolling restart | 400 | 0 | 14 ms, 17 ms |
| All of a shard's copies split off; two gateways; a power cut; 40 mixed | 400 each | 0 | |
| All slow, and one killed | 400 | **3** | 2.5 s, 12.4 s |
| Stalls in turn | 400 | **3** | 1.3 s, 3.9 s |
| Growth from 3 to 100, then a kill | 1 | 0 | 0.34 s |

These are seeds 5000 to 5399. Links take 0.2 to 2.5 ms, and work takes no time, so the waits are the protocol's and not a machine's.

**The six failures are of the modes' limits on waits**, 6 s and 3 s, which are checked after every other rule has held. The limits stand.

- The three in the overload, like seed 1118, have the smallest link window: 16 KiB for a round of up to 400 ms. With four times that, seed 1118 waits 2.1 s and not 9.9. A queue is bounded in bytes and not in time,
  so publishers are held back late. The simulated gateway also always offers its first node's bytes first, which may starve the others. Which matters more is not known.
- In the one stalls seed that was traced (1344), the gateway that waited 3.0 s was itself stalled for 1.3 s of them, after other gateways in its path.

## Planted bugs

`crates/moorline-log/planted/run.sh` applies each patch to a scratch copy. "Bad link" means that a node refused bytes which no sound peer could have sent.

| Planted bug | Caught by |
|---|---|
| A shard that found its link full gets no turn when there is room | chaos, seed 7: forgetting |
| A leader commits on a majority | chaos, seed 0: bad link |
| A follower keeps its own bytes on a conflict | rolling, seed 0: forgetting |
| A gateway that finds most others late is believed | `those_that_find_most_others_late_are_not_believed` |
| A gateway that has ended is never forgotten | chaos, seed 0: forgetting |
| Entries pass a room that is half sent | chaos, seed 1: bad link |
| Half an item is joined to a new leader's feed | split, seed 0: bytes |
| The last copy that is heard commits alone | `a_log_is_replaced_only_once_every_copy_has_ended` |
| A new leader drops what it does not know to be committed | chaos, seed 0: no gap |
| A process that is newer than the plan is taken for one that has ended | chaos, seed 0: recovery |
| A follower takes entries of an older epoch | chaos, seed 0: bad link |
| A gateway does not send its queue to a new leader | chaos, seed 0: recovery |
| Gateways are benched in an overload | `while_over_a_third_are_blamed_only_dead_links_are_benched` |
| A leader counts an acknowledgment of an older epoch | `a_recruits_word_does_not_outlast_its_epoch` |
| A gateway takes items of a feed that it asked for earlier | chaos, seed 0: no repeat |
| A new leader appends after half an entry | chaos, seed 3: recovery |
| A recruit is ready at the commit that its leader knows | `a_recruit_must_reach_the_end_of_the_inherited_log` |
| A ready recruit is not awaited | chaos, seed 2: bad link |
| A record that is sent again is applied again | chaos, seed 0: bad link |
| A restarted process is taken for its copy | chaos, seed 0: bad link |
| A gap in a feed is not told | split, seed 0: no gap |
| A log is replaced when its copies have lapsed | split, seed 0: superseded log |
| A new log is not told | chaos, seed 6: no gap |
| A snapshot leaves out the feeds | chaos, seed 0: no gap |
| A snapshot leaves out how far each queue has been taken | chaos, seed 0: one order |
| A snapshot goes on after its link was reset | chaos, seed 23: bad link |
| A recruit is listed on the word of an older epoch | chaos, seed 2: bad link |
| Copies are placed with no regard to zones | overload, seed 0: placement |

Two of these survived at first: the acknowledgment of an older epoch, and benching in an overload. Both now have scripted tests. The script at first built the planted crate over the real one, since Cargo names a build by
its path within the workspace.
