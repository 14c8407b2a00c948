# When a phone hears that its message is confirmed

## The problem

A confirmation is one byte, but in a quiet room it needs a packet of its own, which then needs an ACK. The prototype held it for up to 100 ms, and took
6.6 datagrams for each message in rooms of two, where raw groups took 4.4. The target was 1.1 times raw groups.

## The options

A message in a room of two costs four datagrams: up, its ACK, down, and that ACK.

| Option | Extra datagrams | |
|---|---|---|
| Confirm at once | 1 | The confirmation rides on the gateway's ACK, and that packet now needs an ACK itself. |
| The gateway holds it for a time | 0 or 2 | None if another's message comes first. It needs a timer for each seat. |
| The gateway holds it until the phone asks | 0 or 3 | The ASK, the answer and its ACK. But only 1 if the ASK goes with a message, or in place of a keep-alive. |
| Take the ACK for the receipt, and withhold it until the commit | 0 | Not built. Stock stacks and browsers hide ACKs, and nothing may wait for an ACK that we withhold. |

The third was chosen. The gateway needs no timer, and the phone knows whether a player is waiting. What remained was how long the phone should wait.

Datagrams both ways, over those of raw groups with the same messages. Twelve phones talked at random for two minutes of virtual time, on a lone gateway
40 ms away, with keep-alives included. `cargo test -p moorline-sim --bin moorline-sim figures -- --ignored --nocapture` prints it.

| Players | Each, a second | Raw | Ask at once | 100 ms | 1 s | 2 s | 5 s | 10 s |
|---|---|---|---|---|---|---|---|---|
| 2 | 0.01 | 305 | 1.06 | 1.14 | 1.13 | 1.13 | 1.10 | 1.05 |
| 2 | 0.05 | 429 | 1.16 | 1.45 | 1.36 | 1.31 | 1.20 | 1.09 |
| 2 | 0.1 | 720 | 1.25 | 1.67 | 1.51 | 1.39 | 1.20 | 1.06 |
| 2 | 0.3 | 1,955 | 1.34 | 1.76 | 1.41 | 1.25 | 1.08 | 1.02 |
| 2 | 1 | 6,111 | 1.25 | 1.57 | 1.12 | 1.05 | 1.01 | 1.00 |
| 4 | 0.3 | 4,142 | 1.14 | 1.32 | 1.10 | 1.05 | 1.01 | 1.00 |
| 12 | 0.01 | 499 | 1.03 | 1.08 | 1.07 | 1.05 | 1.02 | 1.01 |
| 4 | 15 | 85,733 | 1.22 | 1.05 | 1.02 | 1.02 | 1.02 | 1.02 |

The first guess was 5 s, from the rate of card games. It missed the target in slower rooms, where it was no better than asking at once. A short wait is the worst of all,
since it pays three datagrams for nearly every message. At 10 s the ASK leaves just before the keep-alive would, and takes its place, so it never wakes the radio by itself.

## What it costs

- In a silent room the sender's `Fate` comes 10 s late, unless it calls `hurry`. Other members hear the message at once.
- A phone that is suspended within those 10 s, for over 10 minutes, learns only `Unknown`. So the manual says to hurry before a suspend, and `moorline room` asks at once.
- A held confirmation also holds back the phone's position. After a long absence it would be told of a gap that had only its own messages in it. The phone
  now sees that from WELCOME's count, and reports none.
- One case is left. If a silent room says over 256 KiB while the phone is away, the history's 10 s count from the phone's unconfirmed message, and not from its leaving.
