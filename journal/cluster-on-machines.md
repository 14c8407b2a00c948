# The cluster on separate machines

## The question

[The check from outside](cluster-check.md) ran in namespaces, where gateways share one clock, a round trip takes microseconds, and a killed
process's kernel still answers. Do [the promises](../docs/cluster.md) hold with separate clocks and processors, milliseconds between gateways, and a machine that loses power?

Five gateways are the fewest of which two can be cut off from a majority. A sixth machine has the phones and the balancer, so that the record has one clock.

## Method

- **Machines.** Virtual, with 4 AMD EPYC vCPUs for a gateway of 2 workers, and 8 for the phones. Each set of machines had one family of processor, so **mixed CPUs were not tested**.
  User-space tunnels that share their cores joined them. That is slower than a real network, and varies between runs. The builds were `quick` ones.
- **Round trips.** The gateways stood in three sites of two, two and one, which were 5, 20 and 30 ms apart. The phones were about 2 ms from each.
- **One address.** [`testbed/machines/balancer`](../testbed/machines/balancer) is ECMP over VXLAN, by `/readyz`. [`gateway`](../testbed/machines/gateway) starts each gateway, here with
  `--cluster --webtransport --rotate-reset-key-every 30s --update-keys-every-packets 200 --shuffle-per-s 100`.
- **Clocks.** After the calm run, three wall clocks were stepped under the running gateways, by +3 s, -90 s and +1 h. Runs marked *rates* also had two monotonic clocks 3% slow and two 3% fast.
- **Faults.** A replacement is SIGTERM, then a new process with an empty disk on the same machine. A lost machine is cut from all, loses power, and is back 13 s later.
  The cuts are two from three, one from all in one direction, and one from one in one direction, for 5, 5 and 8 s. A pause of 4 s follows them.
- **Clients.** `moorline phones harbor.toml --cluster` and about 820 recording phones of [`cluster-check`](cluster-check.md) played together. [A plain UDP echo](../testbed/machines/echo.py) ran to one gateway of each site.
  Under cuts and power loss the first had `--expect-outages`, which excuses every end, so there only the recorder judges ends.

## The runs

These are all of them, in order. The echo's column is the worst of the three.

| code | phones | faults | `moorline phones` | the record | rooms' p99, worst, ms | the echo's |
|---|---|---|---|---|---|---|
| 5215e6f2 | 10,000 | None | Kept | Kept, and 13 of 13 planted lies caught | 36, 93 | |
| | 20,000 | All replaced, pauses of 200 and 600 ms | **1,224 ticks stalled** | Kept, 4.0 million messages | 1,437, 6,083 | 1,223, 1,602 |
| | 20,000 | A machine lost | Kept | Kept, 1.6 million | 10,166, 16,564 | 8,704, 8,861 |
| | 20,000 | Cuts and a pause | Kept | Kept, 3.1 million | 5,116, 9,396 | 1,179, 1,507 |
| 7c237841 | 20,000 | All replaced, and the short pauses | Kept | None | 373, 778 | 356, 554 |
| | 8,000 | All replaced, *rates* | Kept | None | 41, 170 | 11, 47 |
| | 8,000 | Cuts and a pause, *rates* | Kept | None | 5,370, 8,511 | 12, 39 |
| | 8,000 | A machine lost, `--failover`, *rates* | Kept | None | 51, 123 | 26, 50 |
| The same, on older processors | 8,000 | All replaced, a pause of 200 ms, *rates* | Kept | Kept, 2.0 million, and 15 of 15 lies caught | 119, 402 | 15, 67 |
| | 8,000 | Cuts, a pause and a machine lost, *rates* | Kept | Kept, 3.9 million | 5,313, 8,618 | 673, 1,027 |

The generator called the runs with 20,000 phones invalid for its own lag, and also the first replacement with 8,000 and the last run.

- **The stalled ticks were [a bug, now fixed](bugs/moved-ticks-and-wall-clocks.md)**, which one wall clock cannot show.
- **20,000 phones were too many for the network.** I had sized the load from [an earlier test](forty-gateways.md), but here all traffic crossed the phones' one tunnel, and the echo alone took seconds.
  Those runs judge data, not time.
- **The second set has no record, by my mistake.** The recorder had gained required flags, and I had not tried the rebuilt one. So a third set of machines asked what the record says of the fixed code.
  Its recording phones were ours, WebTransport sessions and quinn, without flooders.

## Against the aims

| aim | here |
|---|---|
| A replacement ends no connection or stream | Met in all 20. Every gateway exited with 0. |
| Each is empty in 30 s | 1.4 to 10.0 s, with at most about 7,000 phones |
| No message over 50 ms, at 80% load | **Not met, and not judged.** The worst was 170 ms at best, but a calm run's was 93. The network filled long before the gateways. |
| A pause of 200 ms puts nobody out | Met, and at 600 ms |
| 99% of a lost machine's senders are back in 1.5 s | 1.43 s, of 188 |
| Its rooms work in 2 s | 1.09 s at the median and 1.24 at most, for 16 witnesses in the first set |

No gateway counted a panic, an audit repair or a lost move when its metrics were read. In the first set's cuts, 12 connections were closed by their gateways. The recorder's 8 were unsettled ones, as the manual allows.

## Leads

- `rooms_back_ms` of `moorline phones` gave 2.3 s at the median and 10.9 at worst. When it has not dealt the kill itself, it counts from a room's last message, and turn-based rooms are quiet for that long.
  I read that in the code, and did not trace those rooms. Its delays of ticks also mean nothing while gateways' clocks differ.
- In the last replacements, one witness's message took 1.4 s, while the load's worst took 0.4. It was not traced.
