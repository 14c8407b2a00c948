# The prototypes

Five throw-away patches were built on c359ef6 to find out whether a design works. They hold the losing designs too.
Commit `675b292` has them: `git show 675b292:journal/prototypes/NAME.patch`. Each applies alone to c359ef6.

| name | what it showed |
|---|---|
| `isolation` | Bystanders beside a room of 10,000: p99 from 15 s or more to under 5 ms. Reading first matters most, and even shares of work fail. |
| `congestion` | Four controllers on a grid of paths. Keel gave ticks 13 / 51 ms beside a download. BBR broke P1, and Copa starved under jitter. |
| `take-over` | Live connections pass to a new process, with no message over 100 ms late, if they are copied while the old one serves. |
| `speed` | A fifth off our own time, and a list of what gains nothing. |
| `xdp` | AF_XDP takes a third off a message's cost, nearly all of it in sending. |
