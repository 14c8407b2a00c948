# peaks-3, in part: links sent one outbox in a round

**Found by** a model that tested the cluster at its limits.

**How it showed.** In a surge of 15 s, rooms waited 19.6 s, quiet ones too, with 361 gaps and no fault.

**Cause.** A worker's links got 192 KiB in each round, however much its phones had brought. So a busy worker accepted more than it copied, and up to 32 MiB queued ahead of joins and quiet rooms.

**Fix.** The links send until they have nothing left, the socket is full, or 16 outboxes have gone. The tester's prototype of this cut that wait to 3.6 s, with no gap. **It only postpones a long surge's collapse,** since nothing yet bounds a shard's queue by time.
The tester's small script still fails: on a loaded machine a quiet room waited 8.4 and 14.7 s in two runs, though with no gap. `known_issue_saturated_links_make_long_waits` is expected to fail until then.

**Test.** `its_links_send_more_than_one_outbox_in_a_round` in `moorline-sim/tests/shards/long_rounds.rs`.

**Cost.** Phones wait for up to 3 MiB of sending in such a round. A round with less than an outbox is unchanged.
