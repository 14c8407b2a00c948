# A whole backlog was offered in one call

A slow handler on real sockets left streams waiting 7 s. A short turn offers pieces, but had two exceptions, and the load tests met neither: their messages are 24 bytes and their streams never end.

| Everything was offered | Longest wait at 6.4 times the capacity | Now | Test |
|---|---|---|---|
| Once the FIN had come | 15.1 s | 1.6 to 1.8 s, with pieces of 1,200 bytes | `streams_keep_moving_when_all_are_finished_behind_their_backlogs` |
| After the handler took nothing, as any does whose messages are over 48 bytes | 6.0 s | 2.1 to 2.8 s, with an offer that grows eightfold | `streams_keep_moving_when_messages_are_longer_than_the_smallest_piece` |

Pieces of 1,200 bytes for both gave 3.2 s in the second.
