# seeds-16: reachability probes used up the whole bound on progress

**Found by** the simulator (`P5 progress`, seed 9030576, one of 80,000). A model traced it.

**How it showed.** A client had changed network twice in an outage, and so probed its new address before spending an ID. The path came back
just after a probe, and its stream had not moved 2 s and three round trips later.

**Wrong guess.** That the probes' interval doubled without limit, since the trace shows 0.46, 0.92 and 1.84 s. It has a cap.

**Cause.** That cap was 2 s, the whole of the bound, and on a short path three round trips leave nothing for a timer's millisecond. Loss recovery
had a constant of the same name, of 1.5 s, chosen for this very bound.

**Fix.** There is one constant. A client in such an outage sends a third more probes.

**Test.** `a_client_that_probes_reachability_moves_its_streams_in_time_…` fails without it, and so does the seed.
