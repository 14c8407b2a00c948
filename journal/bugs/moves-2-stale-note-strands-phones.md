# A rolling deploy stranded phones that had no signal

**Found by** a model that tested moves between gateways from outside.

**How it showed.** 41 of 1,500 never came back after three restarts in turn.

**Cause.** A bystander preferred its own note of where a name had gone. Later moves are told only to the issuer.

**Fix.** A bystander uses its note only while the issuer is out, which is when every move is announced to all.

**Test.** `a_bystander_does_not_send_a_phones_packets_to_where_its_connection_once_was`, which failed before.

**Its script** kept 1,500 of 1,500 in one run. It is a race, which showed in 3 runs of 4.

**Cost.** One more hop for such packets until the phone settles. Not timed.
