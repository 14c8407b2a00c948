# An intermediate that was saved as TRUSTED CERTIFICATE was skipped in silence

**Found by** a model that tested the programs.

**How it showed.** A start or a reload succeeded, and dials then failed.

**Cause.** The PEM parser skips every section whose label it does not know, so the chain had only its leaf.

**Fix.** `ServerTls::from_pem` refuses that label, and the older `X509 CERTIFICATE`, and says how to convert it. `certificates_from_pem` is as it was, since bundles of roots have such sections.

**Test.** `a_damaged_intermediate_is_refused`.

**Cost.** A file that worked because its skipped section was needless, such as a root, is refused too.
