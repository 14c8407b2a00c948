# A gateway that was taken off the list got no forwarded packets

**Found by** the check from outside. The manual says to give the others the new list before stopping a gateway. From that reload on, its phones' echoes waited
2.5 to 13.4 s if their packets came to a sibling.

**Cause.** Forwarding looked only at the list, although the gateway was still in the cluster.

**Fix.** A number that is not on the list is looked up on the judges' rolls. That also serves a newcomer before the reloads.

**Test.** `a_member_that_is_off_its_siblings_lists_still_gets_its_phones_packets`.
