# takeover-1 and takeover-14: two successors at once lost uploads and saved state

**Found.** By a model that tested take-overs. With two successors started together, 72 to 102 of 1,000 confirmed uploads reached the
application, and a table of 200,000 scores arrived empty in 8 runs of 10. Nobody got an error.

**Cause.** A successor answered the next caller from inside `start`. The listener restored its ended connections only afterwards, and the
application its own state later still. The second take-over saved what was there so far.

**Fix.** A listener with `carry_over` keeps a caller waiting until its application first accepts, and refuses it after 10 s. Nothing else
tells the library that the application is whole.

**Rejected.** Restoring the ended connections sooner cures only the first. Passing the inherited bytes on until the first accept needs no
wait, but takes back whatever a task has done meanwhile. A grace of some seconds loses the state of an application that is slower. A
`ready()` call would break every existing program.

**Test.** `a_listener_hands_over_only_once_its_application_has_restored_its_state_and_accepts`. The finder's program for takeover-14 never
accepted, so one `try_accept` was added to it.

**Cost.** A listener that never accepts cannot be taken over. One atomic store for each accept.
