# Links between gateways

Moves and groups need ordered, private channels between gateways, on the usual port. Links must work whatever the
players' TLS demands, must not reach the application, and must be exempt from every limit, drain and take-over.

## A second endpoint

The prototype (commit 67a860a7) made links ordinary connections under another ALPN. To do that properly, a link needs an
exception in admission, the choice of TLS settings, the directory's capacity, the scheduler, eviction, drains, idleness,
restart hints, the take-over's copy and the metrics. Worse, an overloaded gateway refuses an Initial before it knows the ALPN.

| option | |
|---|---|
| By ALPN, with exceptions | About ten exceptions, each a place for the next feature to forget. A stranger can name the ALPN. |
| The same, with a signed token in the Initial | It settles admission and TLS, and leaves the other eight. |
| Another port, with its own threads | Another firewall rule and another socket to pass in a take-over. Every message crosses threads. |
| **A second endpoint on the same sockets and threads** | Built. It has its own directory, budget, scheduler, TLS and service, so it is exempt by construction. |

Each worker steps its partition of that endpoint once a round, ahead of the players. No line of `connection/`, the
scheduler, the drain or the take-over changed. A successor has a fresh endpoint, so it cannot inherit half a link.

A link's datagram has its first byte moved to the end, and in its place an envelope's marker with config ID 7, which no
secret has. The ID stays in place and both endpoints share the steering key, so the kernel finds the right worker, and
links spread over the workers. It costs one byte and one copy for each datagram. The players' path has no new
test: the cluster is asked only about envelopes and about packets that would be dropped. Everything arrives on the
established socket, so a flood of handshakes cannot crowd a link out.

Beats have another form, a short header with an unroutable ID. They also go to siblings that run 0.1.0, which would count
an envelope as forged. Links are dialled only to gateways on a roll. Beats leave by the handshake socket, since those for
machines that are off take room in their socket while ARP waits.

A first version named the cluster's constructor in `Endpoint::new`, which would have linked rustls's server into phones.
`ClusterSetup` now carries it as a function pointer, as `ServerTls` does. The sizes were not measured.

## Who can link

- Every long-header datagram is signed with the keyring, so a stranger's costs one HMAC and leaves no state.
- Every dial gets a Retry, so a recorded Initial costs no TLS work either. That adds one round trip.
- TLS is anonymous, with no resumption. Each end then signs its direction's exporter value, its number, its process and
  the purposes that it serves. Nothing is delivered before that.
- Each end proves again when its minting secret changes. A link ends once the secret of its last proof is forgotten. So a
  roll of the keyring breaks no link, and still shuts out whoever has only the old secret.

Links are dialled on demand. All pairs of 400 gateways would be 80,000 handshakes that an idle cluster does not need. Two
gateways that dial at once keep both links, which needs no tie-break: `Cluster::link` gives the oldest until it ends.

## What the simulator found

**A link that one end had forgotten stayed in use for 30 s.** Eight of 853 seeds had a link that did not heal. The plan was to end a link only by its idle
timeout, or when a roll shows its sibling's successor, so that a move in flight would survive any pause. But the end that
remained got no stateless reset that it knew, probably because a restart changes the secret of the links' IDs, and a dialler's first ID has no token. Now
eight probes in a row without an answer, 250 ms apart, end a link. A sibling that is silent for that long is out anyway.
They are counted and not timed, so that our own pause ends nothing. The simulator's bound for links to heal went from
3 s to 5 s with that rule, since a pair can have two stale links.

Seed 5693 then found a link that only waited for credit when its sibling died. With nothing in flight it sent no probes. It now
probes while anything is queued. The first try at that ended healthy links: an answer just after one probe looked 250 ms old at the next.

**A keyring step broke links**, in 4 of the same seeds. The links' copy of the keys was refreshed only with the next beat, so a
sibling's new proof could come first. The endpoint now passes the keys on as it changes them.

| planted bug | seeds to catch it | rule |
|---|---|---|
| A message that its user leaves is dropped | 1 | link order |
| A full channel's user is not told of room | 1 | cluster events |
| A link that gets no answer waits for its idle timeout | 4 | cluster events |

## Not done

The links' speed has not been measured. A message is copied into its channel's queue under a lock, and again into the
stream. One link is served by one worker. Beats that arrive at a full socket are lost like any datagram: a gateway has
about nine tries within a lease.

## How groups and evacuation should build on it

None of this is built. `crates/moorline-sim/src/cluster/courier.rs` is a whole `ClusterUser`, and `cluster/moves/` a real one.

- **A link.** A dial takes three round trips, so dial ahead. Two links to one sibling can exist, so answer on the one that the request came by. `send` takes a
  whole message or nothing, and after `LinkDown` nobody knows what arrived. Refusing a message blocks that channel for the whole sibling, so a full
  group should withhold confirmations instead. A new format takes a new `Purpose`.
- **A group's log** is held under the gateway's own term, and dropped on `Out`. A paused gateway is out before it is told, so check the view with the
  turn's `now` before numbering or confirming. That takes a mutex, so cache the term and its end for each partition.
- **Changes of who is in.** On `Left`, that term's logs are gone, and its groups may begin anew. A gateway that has `Joined` may be up to 2.6 s from being in, so serve
  what it wins until it says so. After `In`, begin no log until every peer has handed over or left. Asking all would take 80,000 handshakes in a cold
  start of 400, so put a flag in the roll's entries, and ask only those that hold logs.
- **Evacuation.** Move first and drain after, since no move begins in a drain. Give every sibling the unsettled names, hand the logs over, call `Clerk::retire`, go on for
  one beat, and exit.
- **A take-over** can carry the term by passing the incarnation, `Standing`, `Judge` and the moves' ledger. Links cannot pass, so they then need a number for the process.
- **The handles** can move once their gate is sealed. Their `restore` must then give the connection to the listener with no `on_taken_over`, and their saved times
  are still the boot clock's.
