# The cluster on separate machines

## The question

[The check from outside](cluster-check.md) ran in namespaces, where gateways share one clock, a round trip takes microseconds, and a killed
process's kernel still answers. Do [the promises](../docs/cluster.md) hold with separate clocks and processors, milliseconds between gateways, and a machine that loses power?

Five gateways are the fewest of which two can be cut off from a majority. A sixth machine has the phones and the balancer, so that the record has one clock.
