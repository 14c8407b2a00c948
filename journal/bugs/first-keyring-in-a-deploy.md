# A deploy could not give a gateway its first keyring

**Found by** a model that tested deploys and the operator's tools.

**How it showed.** The successor was refused, and the old gateway served on.

**Cause.** A server without a keyring made up a secret under config ID 0, which `keys create` uses too. Its connections' IDs need
that secret until they have been replaced.

**Fix.** The made-up secret has config ID 6, which a keyring reaches last. It is retired like any other that leaves the keyring.

Two secrets under one config ID were rejected: every ID would have to be tried under both. A running `ddf82da` still has its
secret under 0, so a first keyring needs another ID there, as the error says.

**Test.** `a_deploy_can_give_a_gateway_its_first_keyring`, which was expected to fail.

**Cost.** None.
