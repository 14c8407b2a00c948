# A moved member's damaged record kept a worker spinning

**Found by** a model that followed the operator's procedures.

**How it showed.** A sibling sent a record in which 21 of 20 unconfirmed bytes had been sent.

**Cause.** Giving those up waited for a count that never reached 0.

**Fix.** A place is refused unless its entries, and what was sent of them, are whole.

**Test.** `a_place_is_refused_unless_its_entries_and_what_was_sent_of_them_are_whole`, which fails without the check.

**Script.** It was not run again.

**Cost.** Not timed.
