# A stream of large pieces starved beside small writers (streams-5)

**Found by** a model that tested the core's streams.

**How it showed.** Beside 32 downloads that were written 1,000 bytes at a time, one of 64 KB pieces got a fifteenth of their share, and waited up to 12 s.

**Cause.** Each small piece counted as a message. A few such streams kept the accepted bytes above the ceiling for bulk data for good.

**Fix.** A stream that comes straight back from its turn waits as bulk. Real messages that fill the path leave the line an eighth. See [turns](../turns-in-0.1.0.md).

**Rejected.** Letting every eighth turn use the messages' ceiling, and nothing else: one large writer among 33 would get four times its share, and 32 beside eight small ones far too little.

**Tests.** `a_stream_of_large_pieces_has_its_share_beside_many_of_small_ones` and `a_download_moves_beside_messages_that_would_fill_the_path`, in
`moorline-core/tests/streams/shares.rs`. Both failed before.

**Cost.** Not measured. While messages fill the path, one of them now and then waits for 1,200 bytes of bulk data.
