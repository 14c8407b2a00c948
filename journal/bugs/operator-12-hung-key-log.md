# operator-12: with a hung key log, each reload stops a worker for 1 s

**Found by** a model that tested the operator's tools.

**How it showed.** With `SSLKEYLOGFILE` a FIFO that nobody read, the slowest echo took 990 ms after each SIGHUP.

**Cause.** A worker drops the settings that it replaces. With them went the last reference to the old key log, whose drop waits
for the disk.

**Fix.** A log that is dropped inside a worker's step does not wait. Its thread still writes what was taken. That holds for any
program that calls `set_server_tls`. The gateway also keeps its one key log across reloads, which had each started the limit of 1
GiB afresh.

**Test.** `a_worker_does_not_wait_for_the_hung_key_log_of_the_settings_that_it_replaces`. Without the fix its 30 reloads took 30
s.

**Cost.** Two writes of a thread-local flag for each step. Not measured alone.
