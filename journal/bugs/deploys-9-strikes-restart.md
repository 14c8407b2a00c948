# Each take-over gave a slow member its time again

**Found by** a model that tested take-overs, as a lead: with slow members, relays were 7 s late, and 19 s with a deploy every 0.3 s.

**How it showed.** In a script with a deploy each second, a member that read nothing still held its full room up after 6 s. It should be reset in 3.

**Cause.** The strikes were kept by the partition that watches the group, and were in no record.

**Fix.** Each review notes them in the member's entry, and they pass in five spare bits of its flags, in threes. `ddf82da` ignores those bits, so the record needs no new version.

**Test.** `a_member_that_holds_its_room_up_is_reset_however_often_its_server_is_replaced`, which failed before. In one run of a second finder's recorder, with a 2 MiB budget and 110 deploys, rooms stood still for 2.5 s, where that model had once seen 12.

**Cost.** Each deploy moves the reset by up to 0.2 s, since the strikes are rounded up, and the successor's first review gives none.
