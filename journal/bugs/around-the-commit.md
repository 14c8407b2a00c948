# Four faults around the commit, found in the first fixes

**Found.** By a model that tested deploys and the operator's tools, who tried to break the first form of [version
2](../take-over.md#version-2). A successor that was paused just after its last *ready* froze the old gateway for 10 s. A signal just after a
commit of version 1 ended the successor with no drain. One that was killed at its commit could leave systemd's unit stopped. `--detach`
panicked or hung on its output after a good deploy.

**Cause.** One answer covered both the import and the application's hook, so it had the hook's patience. Signals were disarmed only in that
hook. The old process exits with 0 whatever becomes of its successor. The process ID was printed with `println!`.

**Fix.** The sockets pass as a step of the freeze, and the commit is a message of its own. The library says when the process can no longer
end for free. The unit has `Restart=always`. That line may fail, or be given up.

**Rejected.** Only a short limit for the answer: `on_taken_over` cannot be called twice, so a slow one would fail every deploy.

**Test.** `a_successor_that_hangs_over_the_sockets_is_given_up_as_at_any_step_of_the_freeze_and_asks_again`,
`a_signal_that_comes_with_the_commit_of_version_1_drains_the_phones` and `a_detached_deploy_succeeds_though_its_output_is_full`. The unit
has no test here.

**Cost.** One more round trip on the line in the freeze. A successor that is paused inside `on_taken_over` still holds everybody for up to
10 s, [later 2 s](takeover-17-hung-hook.md).
