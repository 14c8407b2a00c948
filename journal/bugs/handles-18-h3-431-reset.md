# The h3 adapter turned h3's own 431 into a reset (handles-18)

**Found by** a model that tested the async handles.

**How it showed.** For too many header bytes the client got a reset with code 0, where h3 on quinn gives 431: 5 of 5.

**Cause.** h3 writes that answer and drops the stream, counting on quinn, which finishes a dropped stream. Moorline resets it.

**Fix.** The adapter knows that one frame by its ten bytes, and finishes a stream on which nothing else was sent.

**Rejected.** Finishing every dropped stream, or every one that has only headers: a response that its task abandoned would read as whole.

**Test.** `too_many_header_bytes_are_answered_and_an_abandoned_answer_is_reset`, in `testbed/h3`. It also fails if h3 changes those bytes.

**Cost.** None known.
