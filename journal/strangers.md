# What one peer's bytes can reach

## The problem

A client that issued an ID with a reset token of sixteen zeros kept out every client that pads its Initial with zeros. The
partition matched a datagram's tail against the table of tokens, and consumed the datagram on a hit. The fault is of a kind: a
table shared by all connections, whose key a peer chooses. So we went through every such table.

| table | who chooses the key | what one peer could do to another | now |
|---|---|---|---|
| Reset tokens | the peer | Swallow its Initials. Take over its entry, if both chose one token, so that its reset was ignored. | A match is a hint, and the datagram goes on its way. The first user keeps a token, and later ones are filed under token and address. |
| Unfinished handshakes | the client's first ID | A copy of an Initial from another address, or a second client with the same ID, took the entry. The other was dropped as unroutable until its deadline. | Keyed by address and ID. |
| Waiting Initials | address and ID | Nothing but fill it, which is overload. | Unchanged. |
| The reset limiter | address and port, under a secret salt | Share one of 4,096 buckets by chance, and so delay a reset. | Unchanged. |
| A client's address tokens | the application's server name | With the table full, any NEW_TOKEN emptied it. | Only a new name does. |
| The directory | nobody: the ID is encrypted, with a 40-bit tag | Nothing. | |

## Options for the tokens

- **Key every token by address too**, as RFC 9000 10.3.1 suggests. The table must then follow every path change and every probed
  address, from a dozen places, for the sake of peers whose tokens can be guessed.
- **Keep all users of a token, and offer the datagram to each.** Ten thousand connections with one token would make one datagram
  cost ten thousand queue operations.
- **Chosen: only later users go by address.** A lookup stays constant. A later user whose NAT rebinds under the same ID misses its
  reset and ends by idle timeout, which P2 allows. Only a peer whose token is not secret can be a later user.

## The program's own code

`TapFactory::open` and the TLS session's construction ran before the connection was in the table, so a panic there kept the slot for
good. `RestartHints::forget` did the same at the other end, and a connection that arrived at a stopped partition told its tap outside the
guard. All now run inside it.

The memory budget, the balancer and the shuffle read their inputs from `Metrics`, which any program can write. They now read
`endpoint/usage.rs`, and the gauges are set from that, so a written gauge heals at the next change.

## A partition's tables

The entries and the timer wheel were indexed by directory slot, so each partition's grew with the whole endpoint. Now they go by
position in the partition's own table, and the directory keeps one 4-byte position for each slot. It is apart from the 128-byte slots, so that
50,000 of them take 200 KB of cache. Heap bytes for each connection, beyond those with one partition:

| partitions | by slot | by position |
|---|---|---|
| 32 | 1,488 | 0 |
| 64 | about 3,000 | -20 (the vectors round up less) |

A hash table in each partition would need no shared array, but its probes cannot be prefetched from the slot alone.
