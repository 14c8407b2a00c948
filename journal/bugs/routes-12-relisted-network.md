# routes-12: a listener on a listed network was deaf after joining another Wi-Fi

**Found by** a model that tested the Rust client on changing networks.

**How it showed.** 6 of 6 phones waited 9 s, although they called `set_networks` and `rebind_any`.

**Cause.** Neither call made a connection on a listed network send anything, and its next packet had the old ID.

**Fix.** It migrates in place, and dials a fresh tunnel if it is on TCP, when its network is listed again and at a `rebind`.

**Test.** `a_listener_shows_the_new_address_of_a_listed_network_under_a_new_id`, which failed without the fix. The finder's script passed in one run, as did its control: each phone waited 0.4 s.

**A sibling.** If the worker saw no change of the list, as after two calls in one frame, nothing was sent. Every `set_networks` now has connections on listed networks send a PING, under the ID in use: `a_listener_is_heard_from_a_network_that_went_and_came_back_in_its_absence`.

**Cost.** An ID and a validation at each of those calls. It was not timed.
