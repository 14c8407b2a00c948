# A busy TLS pool had phones drained that had no certificate to judge

**Found by** a model that tested [the second fix of guards-6](guards-6-move-passes-admission.md), which caused it.

**How it showed.** A `from_rustls` target asked for no certificate, and its resolver was behind. All 300 phones of an evacuation were drained.

**Cause.** Every record waited for the pool, to learn again what the verifier demands.

**Fix.** The worker learns that itself, at most once a second, since a verifier may be switched. Only a certificate that it asks for goes to the pool.

**Test.** `a_busy_pool_holds_up_no_client_that_a_rustls_configuration_has_no_certificate_to_judge_of`, which failed before.

**Cost.** Up to two key exchanges a second on a worker while connections arrive. Not timed.
