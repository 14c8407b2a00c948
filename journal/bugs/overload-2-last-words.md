# overload-2: a full room lost the last messages of a phone that closed

**Found by.** A model that tested groups, memory and overload, on the gateway with quinn as the phones.

**How it showed.** Of 40 confirmed goodbyes to a full room, 11 to 14 never reached the listener, in 5 of 5 rooms. Nobody got an
error.

**Cause.** After `Full` a relay leaves acknowledged messages unread, as the manual says, and the connection's end freed them. The
gateway had two siblings. It stopped reading a room's stream as soon as the other half failed, which discarded whole messages that
waited. And it dropped all of a stream whose join failed.

**Fix.** When a connection ends, every stream's unread bytes are offered once more, and a full group takes what an ended
connection's handler publishes. So a relay that follows the manual needs no change. The gateway keeps relaying for a phone that
has stopped listening, gives a phone that cannot join a place to publish from, and stops a member that is too slow only once its
whole messages are relayed.

**Rejected, and wrong guesses.** A new call to publish past the limit would have left every existing relay broken. A flag on the
member of an ended connection would let another thread publish without bound, so the licence is the handler's thread's, for one
call. Forcing messages in when only a stream ends would let a phone pass the limit with stream after stream. A connection cannot
do that, since newcomers are refused once logs take the memory.

**Test.** `a_full_group_takes_what_a_relay_had_left_unread_when_its_connection_ends` in
`moorline-core/tests/streams/group_endings.rs`, `moorline-cli/tests/operations/last_words.rs`, and the rooms' rule `P1 lost`.

**Cost.** A log can pass its limit by what ended connections held, which was in the budget before too. One more test of the
connection's state for each event; not measured.
