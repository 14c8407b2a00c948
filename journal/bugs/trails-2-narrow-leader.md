# trails-2: a leader whose long datagrams were lost stopped sound gateways' rooms

**Found by** a model that followed other testers' leads on the real programs.

**How it showed.** One gateway of five lost datagrams over 1,000 bytes. While it led, 9 of 12 rooms between two others stood still for good, and everything reported health.

**Cause.** Its heartbeats passed, so it kept the lead. No long entry did.

**Fix.** A leader that is followed and commits nothing for a second falls silent for 3 s. See [the elections' design](../elections.md).

**Test.** `a_leader_whose_long_datagrams_are_lost_makes_way`, which failed before. In the tester's script the worst room waited 4.9 s, against 3.5 s when a follower is narrow.

**Cost.** A needless election if an entry takes over a second on a sound path. The patience then doubles.
