# leaves-2: a client that resets and retries its requests is never told of a narrow path

**Found by** a model that tested the fixes to drains and closes. ddf82da has no such verdict at all.

**How it showed.** The way up narrowed to 200 bytes. A client reset its request of 600 bytes after every 10 s, and sent it on a new stream. There was no error after 200 s. With no reset it came after two idle timeouts.

**Cause.** One stream's oldest bytes are watched. Its reset empties it, `Stuck::has_moved` takes that for progress, and the next loss begins a new watch.

**Fix.** The next stream that has a loss inherits the watch. We had feared that only a full datagram's ACK could then clear it, so that a connection of small messages that gives lost ones up
would be ended on a path that works. So after a reset, the ACK of any packet as large as the bytes that were given up clears it. With no further loss it lapses after 20 s.

**Tests.** `a_client_that_resets_and_retries_its_requests_is_told_of_a_narrow_path` failed before. `a_client_that_gives_up_every_lost_request_is_not_told_so_while_others_as_large_arrive` is for that fear.
