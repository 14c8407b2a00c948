# The h3 adapter's graceful close stopped the client's control streams (connectors-2)

**Found by** a model that tested the clients and connectors.

**How it showed.** A server finished a response and dropped its h3 connection. At 5% loss ngtcp2's client ended with
H3_CLOSED_CRITICAL_STREAM and a short body: 34 of 50.

**Cause.** h3 drops its readers after it closes, and a dropped reader sent STOP_SENDING during a graceful close. It is clients-3 by another way in.

**Fix.** That bug's fix in the transport covers it, and the adapter did not change. The same case then gave 0 of 20.

**Test.** None on the adapter. `freeing_a_finished_stream_or_its_connection_does_not_make_the_peer_give_it_up`, in `moorline-ffi`, also
closes and then drops its reader.
