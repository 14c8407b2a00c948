# seats-1: after a short tunnel, rooms ended for good as Full

**Found by** a model that tested sessions and rooms in Rust.

**How it showed.** A phone in 40 rooms lost 11 to 14 of them after 2.5 s with no signal, although a connection may be in 64.

**Cause.** The gateway counted streams. A resume opens its new stream before the gateway has read the old one's reset, a contested join has two streams too, and a seat that has ended keeps its stream until the phone has acknowledged the END.

**Fix.** It counts distinct rooms, and leaves out seats that have had their last call. `Full` is final, so only rooms that have had their WELCOME can cause it. A join that is past the limit only by joins that may yet be denied is reset, and the phone repeats it. No tester had met that case.
A second reader found another: a JOIN can pass the LEAVE that makes space for it. So a join past the limit is repeated for a second, and for as long as a seat has frames that wait.

**Test.** `a_room_counts_once_however_many_streams_it_has`, `a_room_that_was_closed_counts_no_longer`, `a_join_that_may_yet_be_denied_makes_no_other_room_full` and `an_app_that_starts_again_gets_all_of_its_rooms_back`. All four failed on 0.3.0. `a_join_that_passes_its_phones_leave_is_not_refused_for_good` came later.

**Cost.** A small map for each JOIN. Not timed. A true `Full` from the gateway comes one to two seconds later.
