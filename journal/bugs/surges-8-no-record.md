# surges-8: its description is lost

**Found by** a model that tested the memory budget and pollers, on real processes.

[The count of that tester's finds](../checks-of-the-third-cures.md#the-testers) has eight, and does not put this one down to a cure. No file or commit says how it showed, or whether it was fixed, and its script is gone.
