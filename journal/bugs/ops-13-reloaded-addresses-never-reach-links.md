# Links were dialled at old addresses after a reload

**Found by** a model that tested the operator's procedures. All were in, and most rooms were dead.

**Cause.** A judge kept a line's first address for the whole term.

**Fix.** A new address is a change of the roll.

**Test.** `links_are_dialled_at_the_addresses_of_a_reloaded_list`. The script passes.

**Cost.** None.
