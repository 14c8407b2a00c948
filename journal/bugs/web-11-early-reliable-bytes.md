# web-11: a reliable reset ahead of the request lost its bytes

**Found by** a model that tested browsers by WebTransport.

**How it showed.** 15 of 15 scripted streams gave their error and none of their 20 reliable bytes.

**Cause.** There were two. A unidirectional stream was freed before the application could ask whether its reset was reliable. And a request that came before the reset was told made the layer forget that nobody had had the bytes.

**Fix.** The stream is [kept until it is told](web-4-ended-streams-lose-their-slots.md), and stays early while its reset is due.

**Test.** `reliable_bytes_are_offered_however_closely_the_request_follows_their_reset`. It failed without the fix, and the tester's script now passes.

**Cost.** None.
