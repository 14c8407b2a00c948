# Leads that testers had no time for

Each is from a model that tested the fixes between `42a71ac` and `c3b4b45`. None was repeated or traced.

| Part | Lead |
|---|---|
| Take-over | With a 24 MB budget and slow members, relays on the handles were 7 s late, and 19 s with a deploy every 0.3 s. [Members' strikes](bug-deploys-9-strikes-restart.md) did restart at each. Those of whole connections, under memory pressure, still do. |
| Take-over | One quinn phone, cut after its Finished amid deploys, had no echo for 9 s and no reset after a restart. That run's faults raced each other. |
| Take-over | With a 2 MiB budget and 110 deploys, 7 of 25,114 confirmed room messages did not reach a member. Not traced, and not compared with a run without deploys. |
| Restarts | With phones that lagged by seconds, 160 to 1,737 of 50,000 good handshakes ended by a reset, probably evicted after 3 s. With more CPU none did. |
| Overload | From `finish` to `delivered` took up to 21 s, on a host with a load of 50 to 150. |
| Overload | In the fleet lab on 3 CPUs, 47 streams of moving phones stuck, probably for want of IDs. |
| Handshakes | A replayed ClientHello may run the application's verifier. Asking the kernel for a neighbour may wait for its routing lock. |
| Sockets | valgrind reports uninitialised bytes in `sendmmsg`, from the stack. |

Nobody has tried the caveats of stops through C, a failover or a drain, nor address tokens, envelopes and gateway lists across releases.
