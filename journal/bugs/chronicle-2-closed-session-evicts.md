# chronicle-2: a closed session threw the player's next session out

**Found by** a model that recorded a whole cluster under faults.

**How it showed.** A session joined in an outage and was closed. Its successor entered, and ended as `Replaced`.

**Cause.** [That of seats-6](seats-6-cancelled-join-replaces.md).

**Fix.** The same, since a close leaves every room. A closed session that still has messages for the room does replace its successor, since nothing tells which of the two is the newer.

**Test.** The same.
