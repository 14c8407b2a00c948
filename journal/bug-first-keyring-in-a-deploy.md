# A deploy cannot give a gateway its first keyring (open)

**Found.** By a model that tested deploys and the operator's tools. The successor is refused, and the old gateway serves on.

**Cause.** A gateway without a keyring makes up a secret under config ID 0, which `keys create` uses too. Its connections' IDs need
that secret until they have been replaced.

**Fix.** None was tried. The error says to give the new secret another ID.

**Test.** `a_deploy_can_give_a_gateway_its_first_keyring` is expected to fail.
