# A schema for the record

**Problem.** In 0.1.0 a connection's record was 81 `saved!` lists, each the fields of one struct in a fixed order
([snapshots.md](snapshots.md)). That blocked the next two steps. A flat hot record reshapes every struct in `connection/`,
and each change would have been a new format. A move between machines needs times that mean something on another clock,
and three were bare `u32` milliseconds that no type marked.

The danger was not theory. Patch 6 of the lost-data prototype (commit 67a860a7) kept a stream's *lasting* flag in the top bit
of its `early_repeat` byte, so it changed version 2 with no edit to any list. 0.1.0 would have read 0x81 to 0x83 as "no
choice of early repeats". Patches 4 and 5 removed only fields that started afresh, and changed no byte. Deleting two dead
fields of `Flushing` made that record unreadable to 0.1.0. No test noticed either change: the three stored samples had no
close and no marked stream.

**Decision.** `snapshot/schema.rs` has plain data types with tagged fields. A struct maps to one, and a codec writes it. The
earlier journal file had rejected both halves unbuilt. It feared that nothing would notice a forgotten field, but a mapping can
still destructure its struct. It was right that a field is now written three times, and that tags cost bytes: 9%.

Boxes, sentinels and packing do not show in the format. `Rare`, `Others` and `PathChange` are gone from it, a compacted stream is a
stream with a flag, `u64::MAX` is `None`, and a key has its suite's length. Shared chunks had passed through two thread-locals, and now
go in the mapping's context.

## The codec

Each codec got the same schema, from a script, and the same 200 records of 0.1.0 with 7 to 9 streams. Times are microseconds a record,
with warm caches, `opt-level = 3` and no LTO: the least of 301 alternating rounds. The machine was overloaded, and medians were up to twice
these, in about the same proportions.

| Codec | Bytes | Write | Read | Besides |
|---|---|---|---|---|
| prost 0.14, derived | 1,399 | 4.3 | 5.4 | It owns its bytes. That is about 1 µs more to build, and copies of every key that nothing wipes. |
| minicbor 2.3, derived, as maps | 1,435 | 4.4 | 4.5 | It borrows. Every field needs `default` and `skip_if`. |
| Ours, each message returned by value | 1,355 | 2.4 | 5.5 | |
| **Ours, filled in place** | 1,355 | 2.0 | 2.0 | A file of about 500 lines. |

I had assumed that our own would win, and its first reader was slower than minicbor's. It returned each message, which copied it once for
each level above, and called a function for every number. Filling in place, reading one- and two-byte numbers in line, and sizing lists
before filling them were made together, so I do not know each one's share. The slow one is the commit "Give the record a schema of its own".
The two libraries' versions were generated for the measurement and never mapped to the structs.

minicbor would have been fine anywhere but in the freeze, where it adds about 5 µs to each changed connection.

| Load, save and drop | Bytes | µs |
|---|---|---|
| 0.1.0, straight from the structs | 1,239 | 5.9 |
| Version 3, first reader | 1,355 | 11.4 |
| **Version 3** | 1,355 | 7.8 |
| Version 2, through the schema | 1,239 | 7.5 |

**So it is 1.9 µs slower, or a third, with warm caches.** The profile is flat: the cost is the schema's value in between. In a freeze the
caches are cold, and saving and loading had taken about 16 and 13 µs, so I expect under a tenth more there. That is an estimate. Real
freezes on this machine varied from 8 to 31 ms with its load, for both releases. Writing straight from the structs would win it back, and would
leave the converter nothing to work on.

## What a reader must understand

| Option | Outcome |
|---|---|
| A bit in each field's key | Not built. The writer learns only by saving whether a connection fits, and it must know that before the freeze. |
| **A list of extensions** | Chosen. Unknown fields and frames are skipped. An unknown extension loads the connection only to close it. |
| Failing the take-over | Not built. One connection would block a roll-back for all. |

The drain's frame is negotiated and is not an extension: only servers send it, so a reader that ignores it does no harm. Otherwise going
back would close every phone of this release.

The first extension that 0.1.0 lacks showed a bug. A WebTransport session was marked by its handler, and a handshake has none. One that
had agreed on `h3` and awaited its Finished passed to a successor without the layer, which gave HTTP/3 to its plain service.

## Times

A moment is an offset from the record's `now`. On one machine it counts from that `now`, since a record that is copied ahead ages while it
waits. On a foreign clock it counts from the moment of loading. Stamps in wrapping milliseconds take the same type, and are exact on any clock.

A moment from before the reader's clock began becomes 0. In the test, a clock that read 0 put an idle timeout off by 1.2 s, the age that
was cut. No timer comes early.

Still to do for moves: transit counts as no time, so an ACK of a packet sent before the move gives too short a round trip. A take-over
avoids such samples for a whole partition, by `resumed_at`. A move needs that for one connection. The times that handlers and handles save
themselves are still the boot clock's.

## Damage

More samples found a panic that the old three had not reached: a sending half that is acknowledged beyond what it had accepted
overflowed in `totals`. It is refused now.

Then 11 million random changes of the samples, each of one to three bytes or huge numbers, were loaded and saved in both versions with
overflow checks on. None panicked.

Four faults were planted to see the tests fail, and each was caught: two tags swapped, stamps saved as bare milliseconds, an unknown
extension ignored, and a handshake's protocol ignored.
