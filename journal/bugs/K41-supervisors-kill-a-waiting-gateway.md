# K41: the shipped unit and manifest killed a gateway that waited for its messages

**Found by** a model, in a reading of readiness and stops.

**How it showed.** Without a majority a stopping gateway waits for its messages and logs. Both supervisors killed it after 90 s, which lost them.

**Cause.** Their stop timeouts were fixed.

**Fix.** While it owes either, the gateway sends systemd `EXTEND_TIMEOUT_USEC` every 5 s. The manifest allows an hour.

**Test.** That of [logs-5](logs-5-last-holders-give-up.md), which plays systemd's socket. Neither a real systemd nor Kubernetes was run.

**Cost.** `systemctl stop` blocks until the cluster is mended or the gateway gets a second signal. Kubernetes still kills it after the hour.
