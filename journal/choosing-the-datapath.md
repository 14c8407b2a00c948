# Choosing the datapath

## The problem

`xdp-both` holds about 1.6 times the phones that sockets do, and nothing else that was tried gives more than 1.1. But it had to be asked for, since it passes the firewall by. So the default was the slow path.

## Decisions

**No rule is interpreted.** Any rule at all means sockets, and so does a question that the kernel does not answer. `xdp/rules.rs` has the list.

| Option | |
|---|---|
| Work out whether the rules touch our port | It would be a second nftables, and a wrong answer opens a firewall. |
| Send a probe through the stack, and see whether it passes | One address's fate says nothing of a block list or a rate limit. |
| List netfilter's hooks, as `nft list hooks` does | It would also show BPF links and SELinux. But it is a module that our kernel lacks, and empty chains have hooks. Not built. |
| **Any rule** | Chosen. The price is that a host with Docker, Kubernetes or `ufw` stays on sockets until its operator says `xdp-both`. |

**It follows the host, both ways.** A firewall can be loaded after the gateway has started. The thread that follows the routes makes the checks too: at each notification of nftables, routes or qdiscs, and each second.
So another kind of rule is passed by for up to a second. A refusal is an error in reading the routes, which already meant "no rings, no program".

**A device is touched only once a socket has sent to an established peer by it.** Our first thought was to keep tests off the host's devices by giving each `--datapath udp`. But anybody's test, run as root on a wildcard address,
would then bind the queues of a real card. Now traffic on loopback never does. The worker signals the thread, so in a take-over the rings were back after 74 ms, as with `xdp-both` (80 ms).

**The library's default stays `Udp`.** A program that embeds a server may have its own use for the queues.

**Routing rules on addresses, devices and marks are allowed**, since the kernel is asked for each prefix's route. Clouds set such rules for a second card. Those on ports, users or traffic classes are not followed, and nor is a second next hop.

**A strict reverse-path filter costs only the receiving.** A loose one is systemd's default, and passes everything on a host with a default route and no null route.

**Another ingress program costs only the receiving too.** Ours attaches last, so one that was there first still sees every packet. But telling our own predecessor's from a stranger's takes `CAP_SYS_ADMIN`, and two gateways that each moved behind the other would never settle.

**The rings are on trial.** No real card has been tried, and a default must not be able to silence a gateway. The proof at the start shows only that a frame leaves the device. So the workers count each device's frames, and ACKs from beyond it, and
two reviews with 16 frames and no ACK put the rings away for ten minutes. After three answered seconds the trial ends: silence is then an outage, and a gateway that fell back to sockets would be overloaded as it ended.
On a host where frames never arrive, phones stall for 2 to 3 s every ten minutes, and the log says to choose sockets.

## Checks

`tests/xdp/auto.rs` plays nftables, IPsec, routing rules, multipath routes, qdiscs, the filter, missing rights, frames that reach nobody, and deploys. Our kernel lacks the rest, so these ran once in a QEMU guest with Debian's 6.12 and virtio-net:

| Host | Of about 350 datagrams, sent by AF_XDP | Of about 590, received past the stack |
|---|---|---|
| `mq` with `fq_codel`, `fq`, or `fq_codel` | 292 to 330 | 480 to 549 |
| `fq maxrate`, a `u32` filter, an egress program on the parent cgroup, an XDP program, a TCX egress program, or a legacy table | 0 | 0 |
| A TCX ingress program | 330 | 0 |

Each change was made while the gateway ran, and the phones' promises held throughout. IPVS was not tried. Take-overs from 0.2.1 and back passed under 200 phones, with its `udp` and its `xdp-both`.

The six scripts of [real hosts](real-hosts.md) were run again on this build, the VRF and the bond on 6.12. None shows its fault.

## What a tester found

| Hole in the first form | Now |
|---|---|
| The trial counted all of a worker's ACKs. One peer on loopback passed it, and the gateway was then mute to all others for good. We had known, and had thought of only a cluster's links | The loop reports the route of one ACK in each round. It counts for that route's device, unless the socket has sent that peer bulk within a second. A sample can only err toward sockets |
| After that fix, a neighbour on the same link still answered for phones beyond the router | The first frame for a peer behind a router begins the trial again, and only such peers count from then on. A second trial for neighbours would fail on one dead sibling. Frames that reach some routed networks and not others are still not noticed |
| `ip xfrm policy setdefault in block` is no policy, so it was passed by | It is asked for |
| A rule ahead of the local table, or a null route with a loose reverse-path filter, refuses a source. The ring still took its packets | Sockets receive on such a host |
| A `pfifo`'s limit | It counts as a rule, since only a person sets one |
