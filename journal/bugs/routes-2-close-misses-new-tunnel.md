# routes-2: a close did not follow a phone to its new tunnel

**Found by** a model that tested the Rust client on changing networks.

**How it showed.** The ferry restarted as the gateway drained. 5 of 5 phones had a timeout or a reset in place of the close's code.

**Cause.** `redirect_close` gave up whenever `Route::local` differed, which it does for every stamped tunnel.

**Fix.** A close follows any newer route. The one exception is a client that tries the preferred address from the same socket, and so still hears the old one.

**Test.** `a_close_follows_a_phone_to_its_new_tunnel`, which failed without the fix. The finder's script passed in one run, as did its control: all 5 phones had the close within 0.9 s.

**Cost.** None expected. It was not timed.
