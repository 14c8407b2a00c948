# After a stop, a session was aborted with its confirmed streams unread

**Found by** a model that ran other testers' leads.

**How it showed.** Three streams came ahead of each of five requests, and the drain began in between. 0 of 15 were read.

**Cause.** The layer asks the listener only at the request, and a stopped one aborted the connection.

**Fix.** A session keeps `accept` open from the end of its handshake, and is then accepted although the listener has stopped. One whose handshake ends after the stop is aborted at once, with nothing confirmed. A session does not move between gateways before its request.

**Test.** `streams_that_came_before_a_stop_are_read_and_confirmed_although_their_request_comes_after_it`, which failed before.

**Its script** read 15 of 15.

**Cost.** `accept` can give `Stopped` up to `handshake_timeout` later.
