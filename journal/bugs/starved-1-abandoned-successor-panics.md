# starved-1: a successor that gives up shuts its copies down

**Found by** us, by running the take-over tests 32 at a time on three busy cores.

**How it showed.** In 3 runs of 9, a successor whose attempt had been abandoned panicked with "attempt to subtract with overflow"
in the directory, and so never asked again. That takes a build with overflow checks. By reading, a release build only wraps a
count that nobody reads afterwards.

**Cause.** Dropping a server mails a shutdown to each partition. A partition that is dropped read that mail before it discarded
the connections which are another process's, so it stopped them. One that had already closed gave its slot back at once, to a list
of free slots that is only made after the last round. A predecessor's remains took the same path.

**Fix.** A disowned partition discards its connections before it reads its mail.

**Test.** `a_successor_can_give_up_while_it_has_the_copy_of_a_closed_connection`, which panicked in the same way before. The
scripted take-over used to kill a successor that had failed. It now ends it as the library does.

**Cost.** None.
