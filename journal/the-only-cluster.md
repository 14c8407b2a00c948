# Making the new cluster the only one

Two clusters stood side by side, and flags chose between them. This is how the old one was taken from users with an error, and never in silence.

## A command line that is not upgraded

0.2.1's unit runs `--cluster --gateways FILE --id N --state-dir /run/moorline`. That is also a valid start of the new cluster, with the list as seeds. It served phones, told systemd that it was ready,
and waited for an `init` that nobody knew of. A rolling restart would have gone through the whole fleet, and left no room working.

| Option | Outcome |
|---|---|
| Refuse that line at once, until it has `--join` or `--zone` | The simplest, but the list alone was promised to give seeds. |
| Exit when a gateway of the old cluster calls | Only judges are called, and after a stop of all nobody calls. It also keeps the old frames in the code. |
| Serve no phone before the founding | Scripts wait for the port before they run `init`. |
| **Hold the supervisor's "ready" back, and fail after 30 s** | Chosen. `systemctl restart` and `--detach` fail at the first gateway, so a deploy stops there. |

The limit applies only to exactly that set of flags, and only while the disk knows no cluster. `--join-timeout` sets it for any start. For those 30 s the gateway serves, `/readyz` gives 503, and joins get code 3.

In the library a removed method gives only "no method named `cluster`". So a hidden one remains, whose argument needs a trait that nothing has, and `#[diagnostic::on_unimplemented]` prints the step.

## Played once, from 0.2.1's release build

Three old gateways ran on loopback, with one keyring.

- One was restarted on the new program with its old flags. It logged the step, and exited with 1 after 30 s. The other two stayed in. Restarted on 0.2.1, it was in again within 4 s.
- `cluster init` at an old gateway failed with the step.
- A second cluster of three took the numbers 1000 to 1002. With 300 phones of 0.2.1 that knew all six addresses, the old three were stopped together, and exited with 0 in about a second.
  Their 150 phones got code 0 and dialled again. The checker found nothing wrong, stalled or hung, and the new gateways sent no reset.

No balancer was in that run, and the unit and the manifest have not run under systemd or Kubernetes. The lab runs the manifest's commands in namespaces.

## Three defaults

| Default | Now | Why not otherwise |
|---|---|---|
| `group(name)` was local | It spans, and `local_group` does not. | The compile error above names this change, so no clustered program passes it unawares. `cluster_group` stays, hidden, since breaking it gains nothing. |
| `join` with no greeting | `SendError::NoGreeting`, for a group that spans. | To hear all that is published after the call, a member would have to start at a position that its gateway already knows. It would then hear messages that were confirmed before its join. Only a round trip tells the two apart, and the greeting marks its end. |
| Addresses on the loopback device were shared | The start is refused until `--shared-address` or `--no-shared-address` says which they are. | Just dropping the guess would turn a cluster's moves into drains, in silence. |

## Found on the way

- A gateway took its advertised address from its line of the list, and accepted a reload that changed that line, without following it. That reload is now refused.
- After a second signal the program named only the logs that it owed, when the shutdown had also dropped messages. Messages now come first.
- The phones' checker excused a lost room for 5 s after any kill. The new cluster must ride that out, so the excuse now begins past one fault among three gateways, or two among five.
- The demo failed once, on a machine with a load of 120, with delays of 8 s: one phone was reset after the kill, and no gateway had counted a lost move. The likely cause is in the checker, and is unproved.
  It takes a reply that it reads after the kill for proof that the connection had not moved to the killed gateway, although that reply may have been sent before the move.
