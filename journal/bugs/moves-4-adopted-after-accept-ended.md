# A connection that was adopted as its listener stopped was never accepted

**Found by** a model that tested moves between gateways from outside.

**How it showed.** 8 phones in 180 stops had their bytes confirmed, and no task read them.

**Cause.** The worker asked `is_accepting` before it loaded the record. The listener then queued the connection without a look at its own stop.

**Fix.** The listener refuses, under its own lock, once `accept` may have ended, and otherwise keeps `accept` open until the connection is queued. A gateway's own departures keep it open already, so they can always come back.

**Test.** `one_that_arrives_just_as_accept_ends_is_refused`, which failed before.

**Its script** had 0 of 6,800 streams unread, in 510 stops.

**Cost.** Two more locks for each arrival. Not timed.
