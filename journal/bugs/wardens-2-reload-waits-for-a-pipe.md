# After SIGHUP, a gateway whose keyring was a named pipe ignored SIGTERM

**Found by** a model that tested the operator's tools.

**How it showed.** Nothing was logged, two SIGTERMs did nothing, and `/readyz` stayed 200.

**Cause.** The reload opened the pipe, which waits for a writer, on the only thread that acts on signals. The ferry did the same with its certificate.

**Fix.** Both refuse a reload if a file is a pipe or a device, and name it. A read that hangs on a network file system would still hold that thread.

**Tests.** `a_reload_waits_for_no_pipe_and_the_operators_word_takes_no_missing_file_for_one`, and the end of `a_phone_falls_back_to_tcp_and_keeps_its_connection_through_a_take_over`.

**Cost.** A pipe that is written again for each read can no longer be reloaded.
