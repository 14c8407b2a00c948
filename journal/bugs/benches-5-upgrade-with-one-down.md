# After an upgrade with one gateway down, replaced judges gave two clusters again

**Found by** a model that tested [the fix of benches-2](benches-2-upgrade-with-other-addresses.md), which left this.

**How it showed.** One of five was dead during the upgrade. Later two judges were replaced while they were only cut off, and 32 messages were lost in silence.

**Cause.** 0.2.0's judges counted at any address until a census had heard every listed gateway.

**Fix.** Giving them addresses retires nothing, so it needs no census. Most of the judges with one list are enough, and no two lists can have that.

**Test.** `they_get_their_locations_once_most_of_them_agree_although_one_is_down`, which failed before, and the tester's script.

**Cost.** A judge whose own list has other addresses than most does not count its own lease.
