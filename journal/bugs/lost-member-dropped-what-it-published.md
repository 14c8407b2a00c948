# After `GroupLost`, a member's messages were acknowledged and dropped

**Found by** `faults.py --handles cut_off`. A gateway was cut off for 8 s, and a task that only reads and publishes went on after the reset of its stream.
Its phone closed with `delivered: true`, and the room lacked its last 7 to 24 messages.

**Cause.** A seat that had lost its feed dropped all that it published, lest that follow a gap. But its earlier messages were still kept, so there was no gap.

**Fix.** It goes on publishing until a message of its own is given up, with the log or after a minute. Then its stream is stopped with code 3, and its reader gets `ReadError::GroupLost`.
Stopping every lost member's stream would be simpler, but would discard acknowledged messages that can still be delivered.
