# routes-11: a socket was replaced under a connection that only listened

**Found by** a model that tested the Rust client on changing networks.

**How it showed.** Wi-Fi was down for 1 s. A chat beside a match then waited 9 s, for its keep-alive.

**Cause.** The match's failed sends had the shared socket closed. Its successor had another port, and nobody told the chat.

**Fix.** Every connection on a network's or a spare port's socket migrates when that is replaced, as those on the client's own socket do.

**Test.** `a_listener_follows_when_a_socket_that_it_shares_is_replaced`, which failed without the fix. The finder's script passed in one run, as did its control: each chat waited 0.4 s.

**Cost.** An ID and a validation for each of them. It was not timed.
