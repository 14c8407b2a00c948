# upgrades-5: the manual left out two limits of a roll-back to ddf82da

**Found by** a model that tested the operator's tools.

**How it showed.** After a peak of 320 connections and a deploy that lowered `--max-connections` to 100, a roll-back with 20 connections was refused, and the running gateway served on.
And after a roll-back by `systemctl reload`, the next `systemctl stop` told 0 of 100 phones.

**Cause.** Both are in `ddf82da`'s own code. It refuses a connection whose slot is beyond its limit, and a slot is part of the connection's IDs. Its `--detach` has [operator-1](operator-1-stop-after-reload.md).

**Not fixed,** and no change was tried. The operations manual now lists both.

**Tests.** The cases `ddf82da-limit`, `ddf82da-detach` and `ddf82da-reload` of `testbed/known` build that release and show each fault, the last being [the lost reload](upgrades-1-reload-after-the-hand-over.md).
With this release in its place, none shows. The second has no systemd: it shows only the cause, that the main process is named while it is the command's child.
