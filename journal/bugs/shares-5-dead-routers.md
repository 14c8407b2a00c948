# shares-5: answers behind dead routers stalled established phones

**Found by** a model that tested turns and the latest fixes. It was a regression from the [second fix for dead neighbours](handshake-13-unreachable-neighbours.md).

**How it showed.** First packets from prefixes whose routers answer no ARP held an established phone for 2.3 to 2.6 s. With stock buffers, five such routers and 1,000 packets a second did it.

**Cause.** We took every router to be reachable, since a dead one would hold up everybody anyway. That is true only of a host with one router.

**Fix.** The router's own neighbour entry is asked for. The script's worst echo is now 103 ms, and 6 ms with stock buffers (one run each).

**A wrong first try** required that entry to exist. Newcomers behind a live router that the gateway had never sent to were then locked out.
So a router with no entry gets the answers of one batch, which make the kernel ask. Hundreds of dead routers that are first named while the handshake
socket is full could still fill a stock established socket for 3 s.

**Test.** `answers_behind_a_dead_router_stay_out_of_the_established_socket` in `moorline-cli/tests/xdp/neighbours.rs`. It failed before.

**Cost.** Two netlink questions for each answer while the handshake socket is full. Not measured, nor is their wait for the kernel's routing lock.
