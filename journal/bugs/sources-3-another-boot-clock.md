# sources-3: a successor with another boot clock stalled or lost every phone

**Found.** By a model that checked the code against its sources. In a time namespace 60 s behind, no tick came for 60 s. With one 60 s
ahead, every connection timed out.

**Cause.** Records hold readings of the boot clock, and nothing compared the two.

**Fix.** The offer says at what Unix time its clock began, which no namespace shifts. A successor that differs by over 50 ms gives up, and
the old one serves on.

**Rejected.** Shifting the records' times: the application's saved bytes hold such times too. Comparing the offer's reading with the
successor's own: the offer may have waited for a minute.

**Test.** `a_successor_with_another_boot_clock_is_refused`, where namespaces can be made.

**Cost.** Version 1's offer has no clock, so a take-over from or to it is not checked.
