# A seed that did not replay

The groups' fixed set of seeds once failed its replay check, on seed 3. A report is coarse, so the search compared every
datagram's time, addresses and length between runs of one seed, in one process.

| Seeds | Runs of each | Seeds that differed |
|---|---|---|
| `--groups` 3 | 246 | 0 |
| `--groups` 0 to 123, and 100 s more on six cores | 2 | 0 |
| `--moves` and `--ferry` 0 to 23 | 2 | 0 |
| `--cluster` 0 to 59 | 3 | 14, and 3 of them in the report |

## The cause in `--cluster`

TLS takes its keys from the system, so ciphertext differs from run to run, and nothing may depend on it. A wrapped link
datagram keeps its packet's first byte last. The `Replays` fault cuts recorded datagrams short, and can flip the bit that
tells a signed one from a bare one. Either made a byte of ciphertext or signature the first byte, which decides whether
the packet is dropped, costs an attempt to open it, or is answered.

The fault now takes that byte from the seed. It draws the same numbers as before, so old seeds keep their faults. Keeping
the true last byte would also replay, but would never show the gateway a bad one.

## What was not found

**The groups' failure was not reproduced, and this is not its cause:** those seeds damage no datagram. Wrong guesses:

- The threads' stocks of buffers give out exactly the capacity that a new buffer has.
- The links sign with Ed25519, whose length is fixed, and a connection's record holds its secrets as bytes, not numbers.
- The overlap of shared chunks is the same wherever they lie.

Two loops in the core do run in a `HashMap`'s order: `Replicas::stop`, as a worker ends, and the callers of
`Endpoint::groups_in`. No run showed a difference from either. Look there first if it happens again.

The load tests' 3,344 worlds sent the same datagrams at the same times in two processes.
