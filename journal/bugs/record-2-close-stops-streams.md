# A close that an outage held up lost the phone's last messages (record-2, K1)

**Found by** a model that checked a record of clients' requests against the promises. K1 was its rare form, a code that nobody gave.

**How it showed.** A phone in a room entered a cut of 1 to 3 s, sent 40 messages, finished and closed. In 238 of 240 rooms the other
member got only some, and then a clean FIN. Seven senders were told `Ok`.

**Cause.** A close older than 500 ms answered new data with STOP_SENDING, to break deadlocks. The gateway took that for the phone's
wish, and gave up the other half, which the close was still delivering.

**Fix.** A close stops no stream on which anything is left to deliver. [Data that nobody will read](../discarded-data.md) has the design
and the options. The gateway now also relays a room's stream whose other half was stopped, which covers older phones.

**Tests.** `a_close_that_an_outage_holds_up_stops_no_stream` and the closes to echoes in `moorline-core/tests/faults/given_up.rs`.
The simulator's rule `P1 given up`, with the planted bug `close-stops-streams`. The script gives 0 of 80 rooms.

**Cost.** Not measured. Two closing ends now give up after a round trip, where they took 500 ms.
