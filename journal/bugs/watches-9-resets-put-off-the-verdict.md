# watches-9: a peer's resets put off the end of a narrow path

**Found by** a model that tested the library's interfaces. It came with `b2ae5a5`, the fix of [halts-3](halts-3-needless-stops-end-a-healed-connection.md).

**How it showed.** On a path of 200 bytes a client stopped 120 streams, and the server reset one every 20 s. The client had no error after 100 s. With only the first reset it had one after 30 s.

**Cause.** The watch names one ending. When a reset made that one needless, the next loss began a new watch from nothing, although the other endings had been lost throughout.

**Fix.** An ending that is lost within 3 s of the watch's last loss takes the watch over, with its time and its counts. Probes are at most 1.5 s apart, so on a narrow path one always is.
ACKs do not count while the watched ending is needless, or those of a healed path would be inherited.

**Rejected,** by reasoning. Taking it over within the whole 20 s of a lapse. One ordinary loss on a healed path would then bring halts-3 back.

**Test.** In `faults/given_up/many_stops.rs`, `a_path_that_is_too_narrow_for_its_stops_ends_in_time_…` failed before. `a_lost_stop_on_a_healed_path_…` guards the other side, and passed before too.
A first version reset the oldest streams and passed without the fix, since there the watch named one of the last packet.
The finder's program now has its error after 30.0 s, in two runs with a reset every 20 s and in one with a reset every 5.

**Cost.** A lookup of one stream for each ACK while an ending is watched. Not measured.
