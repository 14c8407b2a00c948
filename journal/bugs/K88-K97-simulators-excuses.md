# The simulator's excuses, taken out one by one (K88, K89, K91, K93 to K97)

**Found by** a model that read the project's history for checks that had been loosened.

**Method.** A build of `151a6c0`'s rules, before it landed, logged each time that a rule would have failed but for one excuse. It played the 100,000 seeds from 1,700,000,000, all of which passed.
An excuse that no seed needed is not thereby wrong: each came from a seed, and stays if the argument beside it holds.

| | The excuse | Seeds that needed it | Outcome |
|---|---|---|---|
| K88 | With under five round trips and 4.4 s, a loss can fail a handshake. | 0 | No fix. Before a sample, RFC 9002 6.2.2 sets the first PTO at 1 s and doubles it, so two losses cost 3 s, and one at the other end a second more. |
| K88 | A timeout is at least three PTOs. | 0 | No fix. RFC 9000 10.1 demands it. |
| K88 | The 2 s of progress take Moorline at both ends. | No seed has a quinn. | No fix. A peer whose window is full and whose timer has backed off sends nothing, and nothing obliges it to. |
| K89 | The gateway's `handshake_timeout` bounds the time too. | 0 | No fix. The gateway has forgotten the handshake, as its setting asks, and the client never repeats what was acknowledged (RFC 9000 13.3). |
| K91 | Behind noise, a reset's 50 ms run from its reading. | 0 | No fix. A socket is a queue, and a reset looks like noise by design (RFC 9000 10.3), so no filter can put it first. |
| K93 | An ACK may be late if its packet lay through a pause. | About 330 | **Tightened.** It covered any pause of any host on the path. All 150 cases that we looked at were the end's own pause of 0.9 s or more, and only that counts now. The hold is a choice: an ACK of stale packets gives the peer a round trip of seconds, and a stall as long. |
| K93 | A take-over may refuse handshakes, and the README's ways to lose a connection. | Seeds play no take-over. | Not examined here. The README's known issues have what is left. |
| K94 | The last dial is excused by a socket's overflow. | 1 | No fix. It is K88's arithmetic, with the socket as the cause of the loss. |
| K94 | No deadline if a loss is declared late. | 0 | Kept. It is the promise's own condition, that every earlier packet has been acknowledged or declared lost. Declaring sooner would take reordering for loss. |
| K94 | `P5 memory` allows for the queue's cap. | 0 | The old rule was wrong: a refused post holds no memory. |
| K95 | The cap on events leaves out slow probes, and forced moves, reissues and audits. | 2 | Kept. A probe each 1.5 s for a day is 57,600 probes, which P5 demands, so no fixed count fits every timeout. Five seeds passed the cap even so, and [were the transport's faults](seeds-2-narrow-paths.md). |
| K95 | The count of a spin restarts when time has passed. | Not counted | Kept. A second count, of steps without sleep or traffic, does not restart. |
| K96 | No FIN is expected on a stream that the budget stopped. | | It is no longer in the checker. |
| K96 | A lost datagram excuses its own packet, and a full socket its reset. | 0 for resets | No fix: neither reaches the transport. The crowds' stock socket under a quota is arithmetic too: it holds 270 of the 1,900 datagrams that come while the process cannot run. |
| K97 | The warrants of `P5 waste` add up. | About 350 | **Tightened.** They lapse whenever new data leaves in a packet with room to spare and nothing is outstanding. Six of the seven cases that we traced were [a flight repaired after its ACK](seeds-1-needless-repeats.md). A sender that never drains can still save up. |
| K97 | Old failed seeds no longer replay their faults. | | No fix: a seed is a run of one transport. A scripted test keeps each fault found. |
| K97 | One crowd of 400 missed its bound by 0.2 ms. | | Not examined here. |

**Wrong guess.** We first let warrants lapse at any new data. A message may pass repairs, and 15 sound seeds in 100,000 failed.
