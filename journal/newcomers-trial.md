# A newcomer's trial, and the manual's size

The question was whether a reader who has seen no source can build the guide's backend, run it as a cluster of three and deploy it. The reader was a model with no knowledge of the project.
It read the README and the pages that this links to, and used `--help`. It did not need rustdoc. All ran on loopback, on a busy machine, once each.

## What happened

| Step | Result |
|---|---|
| The guide's blocks, pasted into a new project | They built and ran. |
| A gateway and a player of its own, written from the guide, the cluster's page and the library's | They built at the first try. |
| Three of those gateways: one killed, and then all replaced in turn by a changed build. Two players sent 20 messages a second each | Both heard 400 of 400 in order, closed with `Ok`, and got the new build's answer. The kill cost 0.67 s, and no later wait passed 0.26 s. |
| The same with `moorline gateway` and `moorline room` | 500 of 500 lines, and every exit was 0. A stop took 1 to 2 s, and `/readyz` came within 0.5 s. |

Nothing was lost, and nothing stopped the reader for good. These cost it time or misled it:

| What it met | What changed |
|---|---|
| The guide ended at one process. The gateway's `main` was a fragment that took `sigterm: std::sync::mpsc::Receiver<()>`, with "Call it from a thread that has entered your tokio runtime, as `spawn_blocking`'s have". | The guide's program is now also a gateway, with its signal and its readiness. It needs no channel and no `spawn_blocking`, since `main`'s thread may block. |
| Its own gateway's first start printed nothing while it waited for `init`, since it had no subscriber. The manual said "Filter the `tracing` target `openraft` out", and not how. | The guide installs one, with that filter. |
| `server.evacuate(5000, Duration::from_secs(25))` did not say what 5000 counts. | A comment says it. |
| "To try it on one machine, give each gateway its own port and state directory, and `--join` the first" had no commands, and that page named no certificate. | The guide has the commands, the kill and the deploy. |
| `moorline room` at its own gateway: `The server does not speak "harbor/1". --alpn asks for another protocol.` No page that it had read named the library's protocol. | `room` and `connect` offer `moorline/1` too. |
| `moorline --help`: "Serve phones with the Harbor protocol". Nothing said whether a studio ships that program or its own. | The help and the operations page say that its rooms admit anybody. |
| `moorline-rooms = { version = "0.3", default-features = false }`, though the crates are in no registry. | It is a `cargo add --path`. |
| The README's known issues said "member" and "code 3", and other pages "sibling", "fleet", "copy" and "vote", before any definition. | Each is defined where it first stands, or replaced. |
| "`lapsed` after about 2 minutes" and "moves stop after 25 s", which were found against the code afterwards. | They are about 3 minutes and 30 s. |

The new guide's commands were then run as written, with 200 lines through a kill and a deploy, and all arrived in order. A test plays the guide's match and compiles its gateway, but does not run that.

## A false warning

When all three gateways were stopped within a second of a session's leave, one logged `shutting down with bytes that peers have not acknowledged; close or drain first connections=1`, and exited with 0.
That came in both full runs and in 2 of 16 short ones, and in none of 17 with no phone. Every line had been confirmed. A debug log showed a gateway with no phones, so the bytes were a link's, as the other gateways exited.

Links no longer give that warning. But it was also the only line that a dropped `Server` logged of unconfirmed messages, so the shards now warn of those themselves. The warning then came in none of 24 short runs.
The first test stopped three idle gateways, and passed without the change. The one that was kept pauses two gateways, and stops the third with a message.

## The size

`docs/` had 14,700 words and the README 1,017. The guide had to grow by 400, and definitions by about 150.

| Option | Verdict |
|---|---|
| Shorten every sentence | No. Earlier cuts of that kind had left "Among five or more, so may two, or one zone of three". |
| Move what is looked up, and not read, to where it is looked up | Chosen. The bounds of single queues, 2,000 words, are a chapter of the rustdoc. Details of calls are on those calls, the keyring's format and rare symptoms in the program's guide, and the map of the source in the core's README. |

So the manual is shorter, and the repository's prose as a whole is not.

## A second reading

Another model, which had written none of it, read the manual against the code's flags, constants and metrics, and ran the guide's cluster once on loopback. 300 lines arrived in order through a kill and a deploy of all three gateways.
It found no wrong default. It found two links to known issues that had moved, two to steps of the deleted cluster, and an expected failure with no row (`a_backlog_keeps_no_stranger_from_moving`).

`docs/` fell from 12,350 words to 11,900, although plainer sentences are longer. Part of that is repetition: the memory budget's table stood twice, and so did several known issues. The rest has only moved:
the map of the hot path and of routes to the core's README, the Kubernetes steps to their manifest, and three rare symptoms to the program's guide.
