# disks-5: `--detach` blamed a keyring that came on standard input

**Found by** a model that tested the operator's tools.

**How it showed.** `--secret-file /dev/stdin --detach <keyring` failed with "it holds no secret". `ddf82da` does the same.

**Cause.** A detached gateway's standard input is an empty pipe.

**Fix.** The error now names that cause, for all four files, and the way out: `--secret-file /dev/fd/3 3<keyring`. The command still fails.
Passing the input on was rejected: the pipe orders [the adoption](operator-1-stop-after-reload.md), and a background process that reads a terminal is stopped.

**Test.** `a_file_on_standard_input_is_refused_by_detach_and_not_blamed`.

**Cost.** None.
