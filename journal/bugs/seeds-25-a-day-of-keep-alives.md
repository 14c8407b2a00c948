# The checker took a day of keep-alives for a livelock

**Found by** [a sweep](seeds-22-answered-close-lingers.md), and traced by a model. Seed 179952910218140 failed `P5 livelock`. The transport was right.

**How it showed.** The run had taken 5 million events after 63,000 s. With ten times the allowance it ends by itself, and passes.

**Cause.** One dial's path was too narrow for its handshake, whose time limit was a day. The run waits for that. Another connection had an idle timeout of 80 ms,
which three probe timeouts stretched, so it sent a keep-alive every 290 ms: 217,000 by then. The run's allowance knew of the probes, moves and audits that settings force, and not of these.

**Fix.** A keep-alive earns 20 events. It must only ask for an answer, with nothing in flight, after a silence of the interval that the settings give. So two ends that answer each other for ever earn nothing.

**Tests.** The seed is in `failed_seeds.txt`. No planted bug was tried against this rule: `spins-on-closed-window` is still caught, but by the panic for a worker that spins.
