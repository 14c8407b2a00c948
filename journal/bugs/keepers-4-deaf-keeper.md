# keepers-4: a keeper that cannot receive holds its rooms for over 2 s

**Found by** a model that tested the second copy of each log. **It is open.**

**How it shows.** 8 of 10 one-way cuts cost 2.2 to 2.4 s.

**Cause**, not confirmed by a patch. Not traced.

**An untried cure.** None yet.

**Test.** `testbed/known/cases/run keepers-4`.
