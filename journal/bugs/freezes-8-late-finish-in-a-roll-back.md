# freezes-8: after a roll-back, one late `finish` loses the posts behind it

**Found by** a model that tested the fixes of take-overs. **It is open.**

**How it shows.** A deploy, a roll-back to 0.2.0, and then `finish(a)` and `post(b)` in the first process: 3 of 3 phones read a clean end of b without the post. `is_complete` was false. c7952fda caused it.

**Cause**, not confirmed by a patch. Whether calls may be sent late goes by the first successor's version, but they go to whoever serves now. 0.2.0 cannot read one, and that closes the way for all.

**An untried cure.** Learn the version in each call.

**Test.** `testbed/known/cases/run freezes-8`.
