# A shorter check

From nothing, `.ci/run` took 63 of its 90 minutes on 8 cores: about 16,000 core-seconds of builds, 9 minutes of tests and 19 of labs. No check was to be lost.

| Change | Why |
|---|---|
| No debug information | Cargo leaves it out of a macro's dependencies unless a target shares them. So each choice of targets built most dependencies again. |
| One build of all the labs' programs | Each lab chose other packages, which gave the transport other features and another build. |
| The release before shares their dependencies | Cargo takes two checkouts of one workspace for the same, so the workspace's own crates are cleaned before and after. |
| Lints build nothing optimised, and share one folder | They run none of the C that build scripts compile. |
| The installations and the models' dependencies use `opt-level` 1 | They show that things build and run, and time nothing. |
| Two labs at a time | A queue of labs used 0.5 to 1.7 cores on average. |

The changes were not timed one by one.

| Together | Before | After |
|---|---|---|
| Builds and lints, with most dependencies built | Not timed | 17 and 19 minutes, beside other work |
| Tests | 8.7 minutes | 8.8 |
| Labs | 18.7 minutes | 9.1 |

A run from nothing was not timed. Building the dependencies adds some 10 minutes, by estimate, which would make about 47.

What is left is mostly the core, which is built about fifteen times: four of them for the two installations, and the rest for other features, profiles and targets.
