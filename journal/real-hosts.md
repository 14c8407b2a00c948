# Hosts and files as people really have them

A model read users' reports about clouds, drivers and certificate tools, and set each situation up against 0.2.1: in network
namespaces, or in Debian's Linux 6.1 under QEMU where a driver was needed. No real cloud or card was used. Six faults showed.
Each script was run once on each side of the fix.

| Situation | 0.2.1 | Now |
|---|---|---|
| An IPv6 address that is local by a route alone, as a cloud's agent holds a balancer's | 3 of 3 dials failed, with no log line, and 28 refused datagrams counted as sent | 0 of 3 |
| The gateway runs in a VRF, by AF_XDP | Frames left by the management card, and 4 of 4 echoes failed | 0 of 4 |
| Phones dial an IPv4 address that is a local route, by AF_XDP | 0 of 872 datagrams took the fast path | 869 of 871, and 874 of 876 with host scope |
| A bond of two in `balance-xor`, two workers | 2,773 packets and 10 | 1,448 and 1,345 |
| An intermediate that is appended as UTF-16 | The gateway started, and dials failed | It does not start, and says why |
| A bundle of four that is there twice | The gateway did not start | Served |

## Which addresses are ours

We took the interfaces' addresses for the machine's. The kernel takes its `local` routes, of which those are only one kind.
AF_XDP now reads the routes, so a source is a prefix. A prefix that a rule or another route cuts is left to the sockets,
since one question about it would not stand for all of it. A local route in another table, as a transparent proxy has for
every address, is told apart by asking the kernel where that address goes.

Sockets needed `IPV6_FREEBIND`. Setting it everywhere would have been one line, but it has two costs. A mistyped `--listen` would
bind, and a phone would no longer be told that its address has gone. So a server's sockets get it once they are bound, and any socket
gets it before that only if the kernel routes its address here.

`datagrams_sent_total` was counted as a connection sealed its packets. It is now counted as the system takes them, like its twin
for receiving, so it includes resets, Retries and links. Subtracting refusals afterwards would have let a scrape see the counter fall.

## Bonds

A frame from AF_XDP has no `skb->protocol`, so the bond hashes its link addresses, which are the same for every phone.

| Option | Verdict |
|---|---|
| Warn | No fix: small messages would still have one link. |
| Rings on the members, and a hash of each phone's address | Even with any number of workers. But a worker sends the leading packets that share a ring with one system call, and two links would cut its batches to about two. Only reasoned. |
| **Rings on the members, which the workers take in turn** | Batches stay whole, and a connection stays on one link. One worker uses one link, which its small messages cannot fill. Three workers on two links are uneven. |

With one link taken down under load, 1,015 packets in 2 s went by the other, 1,013 of them by AF_XDP. Both were used again within 2.5 s of its return,
and the phones' checks passed. `802.3ad` takes the same code, and was not run: it needs a partner that speaks LACP.

A VLAN or a bridge above such a bond would need us to write its tag or choose its port. It is left to the sockets, and a gateway
that has no other device refuses to start with AF_XDP. By reading, `fq` and `fq_codel` beneath a stacked device also put all frames in one flow.
That matters only while that queue has a backlog, and is unchanged.

## Chain files

The PEM parser takes all that it does not know for a comment. Refusing labels one by one had been tried, and the next tester found four more forms.
The rule is now about the content. A file may have no zero byte, which UTF-16 and DER always have. Outside the sections that we read or know to be
harmless, it may have no word that begins as DER does in base64. That covers quoted mail, dashes that an editor has joined, PKCS7, and base64 with no markers.
Our first version dropped the older check for an END with no BEGIN as redundant, and a tester showed that a paste which had lost its first lines then passed. Both are in. Lines that begin with `#` are comments on purpose. We do not decode the other forms: a file of mixed encodings has no single right reading.

Repeats were counted as different paths, which doubled the search at each level. Raising its bound would only have moved the refusal to the next longer bundle.
A gateway now drops repeats from its own chain, and every verifier that we build is wrapped, so that it sees each issuer once. That wrapper also has the bound,
which over QUIC was a separate look at the Certificate message.

A configuration from `from_rustls` does not give its verifier out, so it cannot be wrapped. Over QUIC we still look at the message, and count the repeats
that its verifier would see. Over TCP the message is encrypted, so nothing could bound it (guards-4). Deleting `from_rustls` would have broken every program that came from
quinn. So only a client with a `tcp_port` refuses it.

All six scripts passed again at e3ebb86e, with AF_XDP chosen by default. The two that boot a guest had Debian's Linux 6.1.
