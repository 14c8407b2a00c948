# A finished backlog was offered 1,200 bytes at a time

Behind a handler that takes 150 µs a message, streams waited 9 s on real sockets, and 11.1 s in the simulator. Once its FIN had come, a stream's smallest piece was a packet's worth, so that a
request is not cut up. For a backlog that is 50 messages, of every stream in every round, which no pace could shorten.

A stream that an offer has left behind before its FIN now keeps its small pieces. The wait is 0.9 s, in `streams_keep_moving_behind_a_handler_that_takes_150_microseconds_a_message`.
A stream whose messages all arrive together with its FIN still counts as a request. The real scene was not played again.
