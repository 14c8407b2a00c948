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

## Not safe yet

| Default | What ends it |
|---|---|
| `close` and `delivered` are `Ok` before a gateway has relayed anything. | An ACK cannot say more. Rooms that resume confirm from the log. |
| Quiet phones that all turn busy break P5's 3 s. With no receive limit, peers can fill the budget. | [Admission by cost](bounded-queue.md) and [floors](places-and-backlogs.md) have narrowed both, and ended neither. |
