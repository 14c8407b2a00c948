# guards-2: one address held 14,000 of a ferry's sockets

**Found by** a model that tested the product's guards and limits.

**How it showed.** Its limit was 500, and 9 of 9 dials from another address timed out.

**Cause.** Places were taken when a tunnel's task first ran, so nothing counted the tasks that waited behind signatures.

**Fix.** The accept loop takes both places, and starts the handshake's time. That alone bounds no signatures, since a closed socket frees its place: [guards-3](guards-3-resolver-on-the-ferrys-threads.md) gives each address its turns.

**Test.** `an_address_past_its_limit_is_refused_although_no_tunnels_task_has_run`. It failed without the fix, and the tester's script now passes.

**Cost.** None: the same work is done earlier.
