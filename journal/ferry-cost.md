# What a ferry costs

**The problem.** 2,500 phones of `harbor.toml` on TCP may cost 0.35 of a core in all. [The ferry](ferry.md) alone took 0.44 on a busy machine, and woke for nearly every datagram.

A worker now pauses for 1 ms before it sleeps, as a gateway's does under load. That adds at most 1 ms each way.
