# web-12: a take-over closed a session whose streams had come ahead of its request

**Found by** a model that tested browsers by WebTransport.

**How it showed.** 0 of 15 confirmed streams were read, in either process.

**Cause.** Their announcements and endings were closures, which cannot be saved.

**Fix.** They are announced from their roles, and their endings are plain data. The record has a new type, since 0.2.0 would restore those roles and never announce them. So a roll-back to 0.2.0 still closes such a session, with an error.

**Test.** `streams_that_came_ahead_of_the_request_pass_a_deploy`. It failed without the fix, and the tester's script now passes.

**Cost.** None.

## The rest: a session that never begins

A stream that came ahead of a request was confirmed, and nobody read it if the request was then refused, timed out or met a roll-back.

**Fix.** Until a session has its application, at either end, a packet with the FIN of an application's stream is applied and not acknowledged. Its sender repeats it, and
that copy is acknowledged once the session has begun. To drop the packet instead could drop the request beside it for ever.

**Tests.** `a_stream_that_is_confirmed_ahead_of_a_refused_request_is_read` was an expected failure. `a_fin_that_came_ahead_of_the_request_is_confirmed_by_its_repeat_…` failed without the fix.

**Cost.** The sender of such a FIN sees one lost packet, and its confirmation comes a repeat later. A client that awaits that confirmation before it sends its request now times out. One test did, and
now demands no confirmation until the session, and one afterwards. A page sends no stream before `ready`. Not timed.

## Still open: a stream with no FIN

Its bytes are acknowledged, so its sender's close may count them as delivered, and nobody reads them if the session never begins. In a scripted test a client of ours posted and closed ahead of its session, and heard `delivered: true`.

**What failed.** 57bc7059 had a packet that may have a stream's first byte wait as one with its FIN does, since one missing byte keeps any sender from confirming the stream.
With that alone, a client of ours that had 16 streams of one packet ahead of its request never sent the request, since their repairs took its whole window.
[The wait could also keep out the answer](web-14-withheld-acks-hide-a-lost-answer.md). Both were mended at our end, but [another stack's session died of one lost request](wakers-2-withheld-acks-keep-out-a-lost-request.md), so that wait is undone.
Withholding every such packet was not built, since any upload would then fill the window.

**What stands.** A client of ours opens no stream until its session has begun, as a page cannot. `open_stream` gives `None`, and `on_streams_available` follows. So what is left takes another stack's client, one of 0.2.0,
or a server's streams that reach a client of ours whose dial ends before it has the answer.

**Tests.** `an_unfinished_stream_that_is_acknowledged_ahead_of_a_refused_request_is_read` is expected to fail. `a_client_opens_no_stream_ahead_of_its_session_…` shows what stands.

## Closed: lower limits until the session

The wait for first bytes failed because a sender could have sixteen of them in its window. So an HTTP/3 client's handshake now allows one bidirectional and three unidirectional streams, and the full limits come with the answer.
A client that opens no QPACK streams can still send two streams early. Their first bytes, FINs and reliable resets wait for the session, and two cannot keep out the request.

- rustls takes the transport parameters before it chooses a protocol. The server therefore reads ALPN from the ClientHello, and begins again with the lower limits before rustls has seen it. Native clients keep theirs.
- To close on any early stream, as a review proposed, would fail a healthy client for one lost datagram, as in wakers-2. So the layer still holds early streams.
- The record has the full limits, and says that they are owed. So a process of 0.2.1 that takes over a handshake or an unbegun session sends them by itself. That is by reading, and has no test.
- Chromium fails a call at a limit. `every_copy_of_the_answer_follows_the_stream_limits_in_its_packet` checks that no page is ready without them, and `streams_when_ready` opens 20 streams at once in Chromium.
- My first version asked only after a packet's last frame whether its reset had been skipped. A request in the same packet had begun the session by then, so the reset was acknowledged and lost. An old test caught it.

**Tests.** `an_unfinished_stream_that_is_acknowledged_ahead_of_a_refused_request_is_read` was an expected failure. `many_streams_behind_a_lost_request_all_arrive` has quinn send 24 streams behind a lost request.

**Cost.** A client other than a browser waits a round trip for a stream that it would have sent with its request. Each session's handshake makes its rustls state twice. Not timed.
