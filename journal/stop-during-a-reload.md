# `systemctl stop` during a reload leaves the unit failed

This was a lead of a model that tested the operator's tools. It was repeated under systemd 252, with the stop 0 to 400 ms after the reload.

In all 18 runs each of 5 phones was told of the drain, the stop took about 1 s, and the next start worked. In the 14 whose stop came in the
first 100 ms the unit ended as `failed`.

systemd sends SIGTERM to the reload's command too, and takes its status for the unit's. It does the same with `ExecReload=/bin/sleep 2`.
Nothing was changed. `ExecReload=-` would hide every failed deploy, and status 0 for a deploy that was called off would be a wrong answer.
