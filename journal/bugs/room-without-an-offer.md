# A stream was given room, and its unread bytes only a round later

A handler that cannot send leaves its input unread, and is offered it again after `on_writable`. A short turn whose time was up left that offer to the next turn, and the room lapsed after 2 ms.
In a loud hall the next turn began with the hall's lines, which took all of the room: a limited turn kept no margin for messages. A trace of turns on real sockets showed both, in a run whose echoes waited 12 s with rounds of 3.

The offer now follows in the same turn, and a quarter of a limited turn is margin. `a_stream_that_is_given_room_in_a_short_turn_is_offered_its_unread_bytes_in_that_turn` saw gaps of 0.9 s, and now none.
The margin has no test of its own. Lengthening the turn for every admission, also a group's, took the simulator's halls from 2.8 s to 3.6.
