# Rule 6: gateways share configuration, never state

## The problem

Behind a balancer that hashes addresses, a phone that changes network lands on a gateway that has never
heard of it. To see how bad that is, `testbed/fleet_lab` was run with each gateway's list cut down to
itself: 4 gateways behind kernel ECMP, and 400 phones that each move every 10 s. In 32 s, 125 connections
were lost and 566 streams stalled. No gateway reset a sibling's connection, so the phones could only time
out. That run also shows that the lab's checks can fail.

## The options

Both were built, and measured at about `03faf0a` in the `quick` profile: 16,000 phones, about 143,000 datagrams
a second from them, 4 gateways of 2 workers, CPU over 10 s after 20 s of moving. One run each.

| | forwarded | cores | µs for a phone's datagram | p50 | p99 |
|---|---|---|---|---|---|
| No phone moves | 0 | 2.74 | 19.9 | 1.80 ms | 3.18 ms |
| Forwarding | 68.7% | 3.61 | 25.2 | 2.19 ms | 3.92 ms |
| `preferred_address` | under 0.1% | 2.63 | 18.4 | 1.75 ms | 3.15 ms |

A forwarded datagram costs (3.61 − 2.63) cores / 98,000 a second, or 10 µs. That includes two veth hops and
the router, which the kernel runs on the sender's time, so real links should cost less. It was not profiled.
`preferred_address` costs nothing that this can measure: it came out below the base line, so the noise is
at least 4%.

Both stay. `preferred_address` is free but optional for the phone, and needs a public address for each
gateway. Forwarding works for every phone, and also covers what we had not counted as a move: plain ECMP
rehashes many phones whenever a gateway joins or leaves. That is what lets a gateway leave the balancer
before it drains with no phone noticing. A shared table of connections was not built, since the ID already
names the owner.

## Smaller choices

- **The envelope and the MTU.** We expected a full-size packet to overflow its envelope, and the phone to
  need black-hole recovery. It never does, because a gateway with siblings advertises a
  `max_udp_payload_size` 63 bytes lower. 20 MB echoed in 0.3 s directly and 0.4 s forwarded, with no send refused.
- **Three steps to replace the secret.** A gateway must read a sibling's IDs to forward them, so all must
  accept a secret before any mints with it. The file has no step counter: secrets take config IDs in turn,
  so an accepted secret that follows the minting one is new, and any other is old.
- **Reloads are all or nothing.** Every file is read first, and the one change that can be refused, the
  keyring's, is applied first. An empty gateway list is refused, being likelier a failed copy than a wish.

## What the lab found

- **A close went to the address that the phone had just left.** In a rolling deploy 2 of 633 phones never
  heard it, and were reset by the next process instead. A closing connection repeated its close only on its
  old path. It now follows the newest authentic packet, within the amplification limit (`d6d7f4d`). A close
  can still be lost on a lossy path, and a reset or timeout is then the phone's explicit error.
- **A drain reset busy echo streams,** 3,825 of them in one run. The gateway took "the connection is closing"
  for "this stream is broken" and stopped the stream, which discarded echoes that it had accepted (`03faf0a`).

## Mistakes in the lab itself

- It counted the connection with which `moorline phones` first probes the fleet as a loss.
- It took the number of a gateway's phones from the `connections` gauge, which misses one that is moving
  between workers, and so expected 25,891 closes where there were 25,892. It now subtracts counters.
- With 4 threads the phones saturated during a deploy and lost 76,000 packets in their own sockets. The
  inflated round trips stretched a drain to 14 s, since a closing connection lingers for three probe
  timeouts. With 9 threads the same drain takes 2.3 s.

## Handshakes that a rehash splits

Only short-header packets were forwarded at first, on the guess that such a client would soon dial again. It does not:
it has finished TLS, and so waits out its idle timeout. A restarted gateway rejoins the balancer just as its phones
return, so `roll_and_kill` with 8,000 phones left 2 of them out for over 30 s at each kill. Handshake packets are now
forwarded too. Initials are not, since their ID may be made up, so a Finished behind one costs a probe timeout.

## Not done

The lab is IPv4 only, and has run with 4 gateways. No QUIC-LB balancer has been tried.
