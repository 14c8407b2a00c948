# The steps for Kubernetes gave two clusters if all nodes were replaced at once

**Found by** a model that tested the membership fixes.

**How it showed.** It followed docs/containers.md to put nodes 4 to 6 in the place of 1 to 3, with no fault. There were two clusters of three, and 32 messages were lost in silence.

**Cause.** A list with none of the running gateways is a first start, and the steps kept the old nodes running beside it. They also lacked SIGUSR2 for dead nodes.

**Fix.** The steps now add first and remove afterwards, and say what to do about dead nodes. The program is unchanged, so the old steps still give two clusters.

**Test.** None in the project, since only the manual changed. The new steps were run once with a copy of the tester's script, on plain processes with no Kubernetes. All six had six
members, and none of 1,220 room messages was lost. Then two of the three new nodes were killed and taken off the list. SIGHUP was refused, and SIGUSR2 brought the list into force.

**Cost.** Replacing nodes takes two passes.
