# A gateway that reached no home for a minute gave up its messages

**Found by** a model that read the documents for admitted losses.

**How it showed.** The manual said so. No test played it.

**Cause.** See [rooms-3](rooms-3-minute-drops-young-messages.md).

**Fix.** The same. Exits that came too early are the other half of this bug, and have their own fix.

**Test.** The same.

**Script.** It has none of its own.

**Cost.** The same.
