# sources-5: a container with the same user number was given the fleet's secret

**Found.** By a model that checked the code against its sources. A container on the host's network, with no view of the keyring, took the
gateway over and showed its fingerprint.

**Cause.** The line reaches the whole network namespace, and the user's number was its only check.

**Fix.** A caller from another PID namespace must prove one of the running secrets in its hello, with an HMAC that is bound to the
listener's name. Within one PID namespace the same user can signal the gateway anyway.

**Rejected.** A proof from everybody: version 1 has none, so no roll-back would work. Letting version 1 in unproved: a stranger would speak
that. The mount namespace as the test: systemd gives each command its own.

**Test.** `another_container_with_the_same_user_needs_the_keyring`, where namespaces can be made.

**Cost.** From another container, neither a successor without a keyring nor one of version 1 can take over. Containers that share a PID
namespace still trust each other.
