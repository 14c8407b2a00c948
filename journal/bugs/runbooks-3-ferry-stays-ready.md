# runbooks-3: a ferry stays ready while its gateway leaves

**Found by** a model that tested the operator's tools. **It is open.**

**How it shows.** Behind a balancer that asks the ferry, 9 to 19% of TCP dials were refused during a deploy.

**Cause**, not confirmed by a patch. The ferry knows only its own drain. Its gateway never has a quiet second, and refuses newcomers from half time.

**An untried cure.** Go on passing newcomers on, or have the ferry follow its gateway.

**Test.** `testbed/known/cases/run runbooks-3`.
