# A crowd's pool spent time on refused handshakes

**Found by** a fresh seed, `--crowd --seed 179951311900002`.

**How it showed.** Beside a slow certificate hook, one of 800 dials was answered after 4.03 s, just after the run had ended.

**Cause.** The simulator was wrong. Its pool charged 15 ms for every job, also for those whose handshake had been refused meanwhile, which call no hook.

**Fix.** Only a call of the hook takes time (`crowd/slow_hook.rs`). The rule, the hook's time and the dials are as before.

**Test.** That seed passes, as do 21 others of its kind. **Cost.** None.
