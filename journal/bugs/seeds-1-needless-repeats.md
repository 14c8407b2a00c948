# Bytes were sent again that were fresh, or had arrived (seeds-1)

**Found by** the simulator, and traced by a model: seeds 1400039016, 1400053016 and 1400111013 (`P5 waste`) at `42a71ac`, and 700031078 (`P5 progress`) at `ddf82da`.

**Two causes.**

1. A client asks why a flow has stopped after 1.25 s of silence. That probe repeated whatever had been in flight for a round trip, though its ACK was not yet due.
2. A migration gives up its flight, and the ACK of those packets was then ignored. In the seed the gateway was paused and had all of them. The repeats were
   lost, the window shrank, and a stream spent 2.7 s repairing 62 KB that its peer had.

**Fix.** Before any PTO, a probe repeats nothing unless the oldest packet's ACK is due. A sender of bulk keeps the STREAM frames of the flight that it gave up until an
ACK has passed them, and counts those that are covered as acknowledged. They give no RTT sample and no growth of the window.

**What failed.**
- Putting the question off by a PTO. A server that waits for room under the amplification limit needs it on time, and two tests of changing ports failed.
- Repeating nothing, or only old packets, whenever the newest is fresh. A phone that talks all the time never has a PTO, so under overload this probe is what
  repeats its lost frames. A sibling stream then waited 3.1 to 5.1 s.
- Keeping the flight in `Connection`, which has no word to spare. It is kept beside the controller, so a flight of under 6 KB is still repeated whole.

**Left.** An ACK that comes only after the repeats have left saves nothing. A take-over forgets the record.

**Tests.** Both in `moorline-core/tests/faults/needless_repeats.rs` failed before.

**Cost.** One record for each packet of one flight, for about a round trip. Time not measured.
