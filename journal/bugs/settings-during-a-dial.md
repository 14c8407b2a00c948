# C and C#: settings during a dial were dropped, and C# passed bad text on

**Found by** a model that used the C# binding on Mono as a game would, against real gateways and ferries.

| How it showed | Fix |
|---|---|
| `SetWatch`, `AllowMetered` and `SetKeepAlive` straight after `ConnectHost` returned `NotOpen` and did nothing, so a match had no watch. | They are kept until the dial succeeds. |
| `"localhost\0.x.test"` connected to `localhost`. | A NUL throws. |
| An empty `BindAddress`, `Alpn`, server name or second PEM was refused, and Unity stores an unset string so. | It counts as unset. A lone empty PEM is still refused, since it would mean the system's trust. |
| Half a millisecond meant the default, an infinite span threw an unnamed overflow, and null arguments were dereferenced. | Spans round up, and the exceptions name the argument. |

**Tests.** `what_is_set_during_the_dial_applies_to_the_connection`, and `checks/Careless.cs`. Each symptom was seen in a scratch program before.

**What held.** Failovers through kills and drains with a disposal at each stage, a ferry's restart, and the host's own sockets. Four threads made random calls, disposals and shutdowns
for 12 s in each thread mode, and left no descriptor or thread behind.

**Left as it is.** A failover goes on if its connection is freed after an end that the host has not polled for, and a lone backoff bound beyond the other's default is refused. Tests ask for both.
One interface that has gone fails the whole of `SetNetworks`. `Rebind()` gave no `PathChanged` while networks were listed, which was not traced.
