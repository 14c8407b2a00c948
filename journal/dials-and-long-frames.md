# A dial's time and its client's long frames

**Problem.** A client that is stepped once a frame takes one step of a dial in each: the look-up, the try by UDP, the tunnel, the answer. A limit by the clock skips a healthy
server (engine-3), and one that omits every absence never leaves a dead one (dials-7).

| Option | A dead server, frames of 600 ms | A healthy one on TCP, frames of 2.5 s |
|---|---|---|
| The clock (0.2.0) | 3.5 s | Skipped |
| Each absence begins the limit anew | 11.2 s | 12.5 s |
| Only the first does | 5.8 s | One phone had none after 30 s |
| An absence counts for a fixed share | Not built. A healthy server needs five frames, so a dead one would cost more than five. | |
| The next server is dialled beside the first | Not built. It still needs a rule for when the second's answer wins, which is the same question. | |
| **An absence takes a quarter at most, and nothing if the dial waited for it** | 3.5 s | 12.5 s |

The dial has waited if it gets further just after an absence: it tries a route for the first time, a tunnel connects or opens, or the server is heard. A dead server gives none of these
once its routes are tried. The handshake's own deadline is put off too, but only by the steps before the server is asked, since the server's deadline runs from then.
Each route has three of those at most, so every dial ends.

All 16 mixes of frames from 0.6 to 2.5 s, UDP or TCP, and a name or an address reached their first server on real sockets, in one run.
