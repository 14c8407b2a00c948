# admitted-15, K42: sessions stayed away between losses of the majority

**Found by** a model that replayed the known issues.

**How it showed.** With 3 s of health between losses, the longest waits were 17 to 30 s.

**Cause.** [That of chronicle-7](chronicle-7-redials-slow-down.md).

**Fix.** The same.

**Test.** The same.
