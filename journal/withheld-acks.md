# Which ACKs are still withheld

0.1.0 kept [discarded data](discarded-data.md) from being confirmed by warnings ahead of its ACKs, and by leaving packets unacknowledged
wherever no warning would do. A review found four faults in that, on real processes:

| Fault | On 0.1.0 | Now |
|---|---|---|
| [1. A close loses posted bytes while quinn uploads](bugs/acks-1-close-beside-an-upload.md) | 12 to 77% of 1 MB after 10 s | All, in 0.5 to 0.8 s |
| [2. Early answers slow quinn's upload](bugs/acks-2-early-answers-slow-quinn.md) | 8% of the rate | [61 to 69%](#catching-up), and 100% with `discard` |
| [3. Any peer's MAX_STREAM_DATA of 0 resets our stream](bugs/acks-3-limit-of-zero.md) | Nothing arrives | Ignored |
| [4. Two ends acknowledge each other's ACKs](bugs/acks-4-notices-never-end.md) | 443 datagrams in 20 s | 4 |

Two rules follow from them. A private meaning holds only where it was negotiated. And what this end waits for must not depend on an ACK that it withholds.

[Waits over a stop](waits-over-a-stop.md) has the timers that came later.

## The options

| Option | Outcome |
|---|---|
| Acknowledge everything, and promise only what RFC 9000 says of an ACK | Not built. It is the simplest, and confirms what nobody reads. |
| Receipts: a negotiated frame names each discarded stream, and no ACK waits | Built, as `journal/prototypes/receipts/` in `67a860a7`. It lost, as below. |
| Keep the data that comes in a close, and let flow control hold the peer | Not built. It is confirmed truly only if the application is given it, and a handler's answer to it would then spoil the close's verdict. |
| Stop another stack at once, in a close too | Not built. Nearly every phone in a match would hear of a stop a round trip before a drain's code. |
| Keep 0.1.0's wire format, withhold nothing from a Moorline peer, and bound what is withheld from others | Kept. |

**Why receipts lost.** They mended all four faults, with closes of 0.4 s and 98% of the rate, and 20,000 seeds passed. But quinn forgets a stop that
comes together with its FIN's ACK, so a lost stop was a false confirmation: 10 and 16 of 120 at 15% loss, where 0.1.0 had none. A phone on 0.1.0 counted as another
stack and was stopped by every close, so its echo read everything in 0 of 80 closes, against 80. A connection that went back to 0.1.0 ended at its phone's next
discard. And the core gained 726 lines for the 651 that it lost.

## The design

`connection/discarded.rs` has all of the policy.

| The reader | From a Moorline peer | From another stack |
|---|---|---|
| Has stopped, or was dropped with nothing finished on its way | Acknowledged behind the stop | The same, but a packet that could complete the stream waits for the stop's ACK |
| Was dropped, with its finished half on its way | Behind a notice. A FIN goes behind a stop with a caveat | As above: it is stopped at once |
| Is closing | As for that dropped reader. The stop has no caveat if the close waits for credit and owes nothing on that stream | Refused until the close is held up, and then as above |
| Has called `discard` | Acknowledged and credited, as if read | The same |

What went: the notices that were sent for refused packets, the second for which another stack's FIN was refused, the hiding of ACKs for a dropped
reader, and every refusal of a Moorline peer. That mends [K90](bugs/K90-closing-peer-refuses.md). Its first cure had failed because ddf82da could take the connection back,
and because an acknowledged FIN is not repeated for a close that later comes to wait for credit. The first is gone with version 1 of the take-over. The second
cannot happen: a close takes no new bytes and credit only grows, so one that does not wait for credit never will.

A notice now also stands in for a stop past the 56th, unless the packet could complete its stream. That mends the known issue of 57 stopped streams.

0.1.0 understands every frame that this sends, and its record has a place for all of the state but `discard`. It takes such a stream for a dropped reader's.

## Every place where an ACK waits

| Place | What this end waits for meanwhile | Can the withheld ACK hold that up? |
|---|---|---|
| Another stack's FIN | The stop's ACK | Yes, if the peer's window is full and it sends no bare ACK, as with quinn. Its next probe ends that. No receiver can do better without confirming. |
| ACKs that stop short of that FIN | The same | Yes, for one probe timeout. Without them each such FIN is a loss. |
| Another stack's data in a close | ACKs and credit | Yes, so it gives way. [One kind of stream waits longer](bugs/acks-1-close-beside-an-upload.md). |
| [Past the stops that fit in a packet](#how-many-stops-go-ahead-of-an-ack) | Those stops' ACKs | No. An ACK with those that fit leaves at once, and the others follow as those are acknowledged. |
| An address that is not validated | PATH_RESPONSE | Until the peer's next probe, which also earns the room. |
| After our own pause | A fresh packet | At most as long as the pause. A peer probes sooner. |
| A failover's standby | Its own timer, or the old connection | No. |
| A gap on a path that reorders | The late packet | No, and it is within the ACK delay. |

The frames that elicit an ACK and ride on one are the warnings, and three PINGs: after a gap, from a client that has only listened, and for a key update. The PINGs keep
to the window, and each needs a new cause. The warnings pass it, and end with their first ACK. The only private meanings are the notice and the caveat.

## Checked on real processes

The path has 40 ms, and an uplink of 10 Mbit/s that the phone keeps full. Each cell is one run, on a busy machine.

A phone sends 120 requests in two pieces, 25 ms apart. A handler answers the first piece and stops or drops the reader, in three variants.

| Server | Phone | Falsely confirmed, no loss | At 15% loss each way |
|---|---|---|---|
| This | quinn | 0 of 256 | 0 of 189, 185 and 180 |
| 0.1.0 | quinn | 0 of 209 | 0 of 108 |
| This | This | 0 of 360 | 0 of 254 |
| This | 0.1.0 | 0 of 358 | 0 of 264 |
| 0.1.0 | This | 0 of 360 | 0 of 244 |

An echo that gives up both halves at a stop read everything in 20 of 20 closes, in each pairing with 0.1.0, at 0 and 15% loss.

**A wrong alarm.** The first server for this used the handles, and had up to 3 of 69 confirmed at 15% loss, on 0.1.0 too. It judged by what its task had read, and the second
piece could come between that read and the stop. A handler does both in one turn, and had none. Some answers of 20 KB also took over 40 s at 15% loss. They did with
requests that were read to their end too.

**A fault that only real quinn showed.** `RecvStream::discard` first gave 53 and 65% of the rate. The handle's drop followed it, and for another stack a dropped reader had become a
plain stop, which a discarded stream obeys. The scripted test had played only a Moorline peer. It plays both now.

## Catching up

quinn still lost a third of its rate beside ten stopped requests a second, and we had blamed the round trip for which ACKs stop short of each FIN. That only asks for a window of two round trips.
Its window never got there. The one ACK at the end of the wait freed all of it, the burst filled the path's queue, and the next stop's ACK stood at the back of that queue.

So we had the ACKs of bulk data keep the spacing in which their packets came, a little compressed. No packet waited longer than the FIN did, and the FIN's own ACK still followed the stop's.
It worked, and was reverted.

Each pair is quinn's rate in one run, with a stop and with a dropped reader. All ran on real processes, on a busy machine.

| The spacing, as a share of the packets' own | With no bound but the FIN's wait | Within the FIN's probe timeout or `max_ack_delay` | Within `max_ack_delay` alone |
|---|---|---|---|
| None: one ACK | 61 to 69% in four runs | | |
| 0.75 or 0.8, which is what a sender's pacing allows | 85/88, 91/91, 93/94 | 85/80, 81/83, 79/85 | |
| 0.87 | 96/96, 92/95 | 80/85, 81/85, 82/87 | 69/69, 71/71, 75/71 |
| 0.94 | 96/95, 95/98 | 90/92, 87/88, 89/90 | |
| 0.97 | | 88/89, 87/82, 96/93, 91/87 | |
| 0.98 | | 91/93, 87/91, 92/91 | |
| 1, which never catches up | 75/77, 91/70 | | |

The first column's design is the commit "Let withheld ACKs catch up gradually, and fit stops ahead of an ACK by their size". It is the fastest, and a second reader refused it: it broke
RFC 9000 13.2.1 for eight round trips, only for speed, and `P5 late ACK` had to be loosened for it.

The second column's is "Keep catching-up ACKs within the old bounds, and restore P5 late ACK". It missed the case's 85% in one run. Seed 179943096401124 then showed that it was not within those bounds either, which give a
packet that comes after the release only `max_ack_delay`. That leaves about the third column, which gains too little for a mechanism.

So the issue is open. Whoever accepts the departure from the RFC can have 92 to 96% with the first commit. An application gets 100% with `discard`.

## How many stops go ahead of an ACK

56 was what fits if every stop has a caveat and the longest code and stream number, at 19 bytes. An ordinary one takes 4. The places now go by the longest stop that has one, so up to 266 fit
in the same 1,064 bytes. A close keeps to 56, since its application may still change a stop's code.

Beyond that, accepted bytes behind a full window can still leave one round trip later. A FIN's ACK that arrives without its stop confirms the stream, so it must share the stop's packet or follow the stop's ACK.
We called that a limit, and a second reader showed that it is one only if a single packet of the peer's finishes more streams than one of ours can stop. Otherwise several packets could each have
their own stops, and an ACK of only those FINs. That [was built later](bugs/known-49-split-ack.md).

## Two wishes that cannot be granted

**A stop that waits for a paused reader.** A peer that has answered early and reads nothing does just what one does that awaits its answer's outcome before it reads. That one
can be given a false `Ok`, a hang or a true stop. So both hear of the stop after 2 s. `discard` is for an application that would rather confirm.

**A stop that quinn remembers.** quinn keeps a finished stream, with its stop, only until all of it is acknowledged, and never resets it by itself. So `stopped()` says
`None` if it is first called after that. Never to acknowledge would have quinn repeat the FIN for good, each time as a loss.
