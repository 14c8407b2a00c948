# batons-5: a refusal for want of descriptors blamed a PID namespace

**Found by** a model that tested the take-over fixes on real processes.

**How it showed.** A server with one spare descriptor refused its successor as "in another PID namespace". It served on.

**Cause.** A file in `/proc` that cannot be opened counts as another namespace, which is the safe side.

**Fix.** The refusal names both causes. It does not tell them apart, and has no test.
