# A waiting twin hung rooms all over the cluster once judges restarted

**Found by** a model that tested the cluster's membership. A third of new rooms carried nothing, with no error.

**Cause.** A restarted judge enrolled whichever process beat first. The twin was then in every view, and inquiries waited for its answer.

**Fix.** A gateway asks for no place while another process has its number on so many rolls that it could get no majority.

**Test.** `a_twin_that_waits_gets_onto_no_roll_when_judges_restart`. The script passes.

**Cost.** After a crash, the next process enters up to one beat later, since it must first see its predecessor struck off. Not timed.
