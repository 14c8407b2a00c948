# leaves-2: a client that resets and retries its requests is never told of a narrow path (open)

**Found by** a model that tested the fixes to drains and closes. ddf82da has no such verdict at all.

**How it showed.** The way up narrowed to 200 bytes. A client reset its request of 600 bytes after every 10 s, and sent it on a new stream. There was no error after 200 s. With no reset it came after two idle timeouts.

**Cause.** One stream's oldest bytes are watched. Its reset empties it, `Stuck::has_moved` takes that for progress, and the next loss begins a new watch.

**Fix.** None was tried. The next stream would have to inherit the watch. But only a full datagram's ACK would then clear it for sure, so a connection of small messages that gives lost ones up could
be ended on a path that works. That is worse than a client whose own timeouts already tell it of trouble.

**Test.** `a_client_that_resets_and_retries_its_requests_is_told_of_a_narrow_path` is expected to fail.
