# Defaults that lost, misled or leaked

A model read the manual of 0.2.1 for warnings that stood in for a safe default, and listed 32. Each is now made safe, or this says why not.
Those of [streams, closes and drains](safe-defaults-in-streams.md) and of [take-overs](safe-defaults-in-take-overs.md) have files of their own.

## Changed

| Default | Now |
|---|---|
| An inherited `SSLKEYLOGFILE` made the gateway write every phone's secrets. | Only `--key-log` does, and the log says that the variable is ignored. Refusing to start was the other choice, but one stray variable would then keep a fleet down. `moorline connect` still heeds it, as curl does, since it has only its own traffic. |
| An intermediate certificate in an unusual form was skipped. | [It is an error](real-hosts.md#chain-files). |
| `from_rustls` had no bound on a ferry's chain. | [A client with a `tcp_port` refuses it](real-hosts.md#chain-files). |
| A start with a new list founded a second cluster, and two gateways with one `--id` reset each other's phones. | [The cluster on Raft](the-only-cluster.md) is founded only by a command, and refuses the second gateway. |
| Stopping all gateways that were in lost a cut-off one's messages. | [They close their logs](closing-the-logs.md). |
| In a cluster, `group(name)` was local. `join` without a greeting did not say from when a member hears all. Every address on the loopback device counted as shared. | [The group spans, and the other two are errors](the-only-cluster.md#three-defaults). |

## Kept, and why

| Default | Why |
|---|---|
| With no keyring, or no `--id` and a new host name, a restart resets nobody. | Phones then end by their idle timeout, with an error, so it costs time and no answer. Requiring a keyring would stop every first trial on a network. Making one up and storing it would put a secret on a disk unasked. |
| With no ferry key, all players have the ferry's address. | Nothing trusts or limits an address by default. It misleads only an `admit` rule that trusts the ferry's own network, as any proxy or NAT would. Requiring the key would not end that, since a wrong key looks the same. |
| A dial may take a metered network, and download there. | If `allow_metered` governed dials, a phone with only cellular could not connect by default. Holding back only downloads would be a guess from sizes. An application that cares leaves that network out of `set_networks`. |
| Harbor and the metrics port have no authentication. | The gateway listens on loopback by default, and the metrics port is off. |
| Restart hints keep phones' addresses in memory-backed files. | They serve P2, only their owner can read them, and `--no-restart-hints` turns them off. |
| A dropped reader makes many peers give up an upload. | Both ends get an error. The alternative confirmed discarded bytes to quinn. |

## With no safe default

These are a model's arguments, and nothing was built for them.

### `close` and `delivered` are `Ok` before a gateway has relayed anything

To be safe they would have to wait until the server has done whatever it does with the bytes. Take two servers whose handlers take a message and return. One is finished with it.
The other has given it to a task, which will store or publish it. The library sees the same in both, so only the application can say when the wait is over.

| Option | Verdict |
|---|---|
| Wait for the application's word | No other stack's server has that word, and no program of 0.2.1 says it. Every close would fail after `close_timeout`. |
| Withhold the ACK until the log has what a handler published in its turn | It stalls the phone's other streams in a cut ([known-3](limits-of-raw-groups.md#known-3-a-killed-gateway-loses-what-it-has-acknowledged)), and misses the task. |
| Withhold only the answer to the close | It misses the task too. `Ok` would then mean "relayed" or "acknowledged" by how the server is written, which the phone cannot see. |

So they say what an ACK says. Where the library is the application, the default is safe: a session's `close` is `Ok` only once the log has every message. A raw room's FIN says the same.

### Quiet phones that all turn busy break P5's 3 s

A phone is admitted while it is quiet, and P5 forbids ending it later. If all N then speak, one waits for the N − 1 turns of the others. A turn's length is the handler's and the host's,
and neither is known at admission: a host that will keep its core and one whose quota will fall look alike. So no limit keeps 3 s on every host.

A limit can keep it for a stated host. For an echo that is 20,000 on a whole core, and 5,000 on a quarter of one. But a core carries 27,400 of Harbor's phones within 10 ms,
so even the first refuses phones that it would serve on time, every day, and is still unsafe for a dearer handler. Passing the bound costs time, and no message.
[Admission](bounded-queue.md#admission) goes by the cost that it can measure. The default has doubled since 0.2.1, to 65,536, since admission now goes by cost. The old 32,768 was safer, and not safe either. An operator who knows the rest sets `connections_per_worker_max`.

### With no receive limit, peers can fill the budget

A default `receive_limit` would not stop them, and would add a worse fault.

- To keep them out, it must be under the budget's share of each place: 3 KiB for four workers' 262,144 places in three quarters of 1 GiB. That is two packets in a round trip, and no whole message of over 1.5 KiB.
  Any larger one only changes how many connections it takes, and [one connection counts for one window](places-and-backlogs.md#places) already.
- With any limit, an application that reads its streams in order can wait for bytes that wait for it, with no error ([why](places-and-backlogs.md#bytes-that-the-application-leaves)). That breaks P1 in silence.

A full budget refuses dials, or ends connections with an error. So the default takes the fault that is told.
