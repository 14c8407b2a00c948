# How streams and phones share

These are the mechanisms behind [P5](../docs/promises.md#p5-overload-slows-established-streams-but-never-stalls-them), as 0.1.0's manual gave them. They were moved
here because a promise should outlast its mechanism.

- **Streams of one connection take turns.** A writer keeps its turn for 100 ms after it is woken. For those that poll or come later, up to a third of the window
  is kept for 1.1 s. While more than that goes unused, a turn's room is lent out after 2 ms, and a writer that comes in time has it back before any other turn of its priority begins.
  Messages and higher priorities go first. They leave about an eighth, which also holds for retransmissions, and up to a half to dozens of streams of their own priority. In a connection window of 8 KiB or less they leave more.
  Messages that fill the path leave as much again to a stream that outranks them, and up to a third of the window for each try of a poller that is not of the lowest priority.
  Posts of up to 1,200 bytes that have fallen behind get half of each turn of their priority's downloads, for up to 256 KiB.
- **A phone within its [allowance](../crates/moorline-core/src/README.md#what-adapts-to-load)** is served ahead of heavier ones. [No bound on its delay](allowances.md#left-open)
  holds for every load. It waits for the 0.2 to 2 s that it takes to tell thousands of surging phones apart, and whenever reading and the
  heavy flows' half fill the worker. Its probes during such a wait can make it heavy.
- **A phone that connects during an overload** is allowed four even shares, or what each heavy phone gets: with 8,000 on a worker, some 16 packets
  a second, ACKs included. Beyond that it waits with the heavy, unless the application calls `set_allowance`.
- **A heavy phone** is slowed. In the simulator, at up to six times a worker's capacity or with a quarter of the CPU that is needed, every stream
  that is owed something moves at least every 3 s, and no connection times out. At four times, or with that quarter, all is normal within 2 s of the end.
  A writer on another thread moves only in every second turn. A change of network takes several.
- **That bound is broken** where the waiting connections' turns, of some 20 µs each, add up to over a second of the CPU that reading leaves. On real sockets
  12,000 phones on a sixth of a CPU waited 5 to 20 s. It is also broken for a phone that changes network every second, and when
  125,000 phones of one worker change at once.
