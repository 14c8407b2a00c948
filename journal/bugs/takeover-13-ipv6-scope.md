# takeover-13: datagrams lost their IPv6 scope in a take-over

**Found.** By a model that tested take-overs. About one link-local handshake in each take-over took over 500 ms.

**Cause.** A datagram's record had no field for the scope.

**Fix.** Version 2 has a record with one.

**Rejected.** Version 1 has no room for it, since the datagram is the record's rest. Such a datagram is still as good as lost there.

**Test.** `a_datagram_keeps_its_scope_where_the_version_has_room_for_it`, whose first case is the old behaviour.

**Cost.** None.
