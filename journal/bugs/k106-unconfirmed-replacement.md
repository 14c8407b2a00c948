# K106: the generator accepts the end of an unconfirmed connection after an outage (no fault)

**Found by** a model that read the checks which had been loosened. Three generators had [each reported a failed handshake](../failover.md#on-separate-machines) when a gateway's machine was destroyed.

**What was checked.** The code was read, and nothing was run. The excuse needs all of these: `--failover`, a connection that was established, a failover that is giving
it up for another, and a kill or a pause of its gateway, or `--expect-outages`. Any other end before confirmation is still a failed handshake.

**Verdict.** A client is established a round trip before it is confirmed, so a gateway that dies at 500 handshakes a second leaves a few in between. They cannot
be confirmed, and going on to the next gateway is what a failover is for. The check was wrong before, and is right now. Nothing changed.
