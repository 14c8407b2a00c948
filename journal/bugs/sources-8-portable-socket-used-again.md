# Going back to a kept socket left a portable worker polling (sources-8)

**Found by** a model that read the sources of our dependencies.

**How it showed.** After `adopt(A)`, `rebind_to(B)` and `rebind_to(A)`, an echo took 15 ms against 0.06, and an idle worker woke 99 times a second: 5 of 5.

**Cause.** A socket was closed without being deregistered. epoll keeps it while the host's duplicate lives, so the next duplicate with
that number got EEXIST, and every wait failed.

**Fix.** A back end releases a socket before it is closed.

**Test.** `a_host_can_go_back_to_a_socket_that_it_has_kept`.

**Cost.** One system call for each socket that is replaced.
