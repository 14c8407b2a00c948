# Speaking with 0.1.0, and with nothing older

**Problem.** Version 1 of the take-over cost the core two `roll_back.rs` files and a second packet decrypter that ran in the freeze. It is
deleted. Version 2 must still pass both ways, although the structs that defined it are changing.

| Option | Outcome |
|---|---|
| Keep the old lists beside the new mappings | Not built. They would pin the structs' shape for another release. |
| Copies of 0.1.0's structs, and a mapping from those to the schema | Not built. It states every field twice more. |
| **Write and read the schema's types in the old order** | Chosen. It is one file, `snapshot/version_2.rs`, that names no live struct. |

The converter names every field of the schema, so a new one does not compile until it says what 0.1.0 gets. Going back drops a stream's
lasting flag, the peer's support for the drain's frame and that frame itself. A discarded stream becomes one whose reader was dropped.

## How it was checked

A copy of 20c7414 was made to write down its records, in 1,200 seeds and in its tests of take-overs, stops, drains and closes.

- It wrote 45,430 connections and 1,269 groups. The converter read them all, and wrote every group and 41,461 connections back byte for byte.
- The 44,936 that refer to no chunk also went through the structs and version 3, and came back the same as from the converter alone.
- The real 0.1.0 loaded all of those, and saved them unchanged.
- The 3,969 that differed read back as the same schema. With the empty `Rare` boxes of streams dropped on its side too, 896 still differed from
  0.1.0's own. I looked at six: an empty box of stops, and the time of a drain's next check, which this release does not have.

The samples in `tests/vectors/records-2.txt` were chosen greedily from those, and from further seeds, until they had every shape of field that
any had. Random draws had missed waiting datagrams, held stops and caveats, so those were sought on purpose. `records-3.txt` has the same
records in version 3. A round trip alone would not notice two tags that were swapped, so a test compares the two files as values.

Real gateways were then replaced eight times under 0.1.0's phones, 8,000 of them with Harbor's mix: three times from 0.1.0, twice back to it,
twice within this release and once within 0.1.0. No message was wrong or stalled, and no connection or stream ended unexpectedly. The machine
was overloaded, so the run's delays say nothing.
