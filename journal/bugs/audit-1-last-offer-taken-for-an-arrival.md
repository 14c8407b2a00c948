# audit-1: the audit took a dead connection's last offer for a sign of life

**Found by** the quick audit in CI, which failed `P2 whole timeout`: "the server gave up after 3.01 s", with an idle timeout of 12 s.

**What the record shows.** The server last heard its quinn phone at 6.5075 s and timed out at 18.5085, which is right. Its echo was stuck in a send
meanwhile, and read the last 12,411 bytes only after the end.

**Cause.** The rule means to leave out what is noted as the connection ends. But it first moved each reading back by the time that the echo had spent
in sends that *returned*, here 3.01 s, and only then compared it with the end. The send that the timeout cut short, of 9 s, was not among them.

**Fix.** It goes by when the note was made. The same record then passes, and the rule still catches its doctored records.
