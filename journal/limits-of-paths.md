# Which stalls on bad paths are limits

Each known issue of streams and paths was to be fixed, or shown to be a limit. A second model read each argument.

## Limits

| What is seen | Why nothing at our end can mend it | What holds |
|---|---|---|
| A quiet phone's NAT changes its port just before an outage, and a message waits for the keep-alive | A server may send three times what came from that port (RFC 9000 8), which is a finite number of challenges. Progress within 2 s of any outage needs one every 2 s without end. Only the phone can earn more, and that is a keep-alive. | `a_quiet_phone_without_keep_alives_gets_its_message_after_an_outage_of_up_to_ten_seconds`. With the default keep-alive, any outage. |
| A phone runs out of IDs | Each address takes an unused ID (RFC 9000 9.5), and IDs come only in packets that reach the phone. Any number runs out. That it is four is [our choice](scarce-ids.md). | `a_phone_survives_networks_that_go_before_their_first_answer_until_its_ids_run_out_and_is_then_told` |
| A quinn phone with a full window stalls after an outage for as long again | Its probe timeout doubles without bound (RFC 9002 6.2.1). Until then it sends nothing, not even an ACK. Only a new acknowledgement changes that timer, and we have received nothing to acknowledge. | `first-data-cut` |
| A loss just after a slow handshake costs up to 1.5 s | With one sample, a held packet and a long path look alike. The cap of 1.5 s is within P5's 2 s. | `held-finished` |
| At 30% loss some handshakes and streams pass 5 s | A client that has heard nothing tries at 0, 1, 3 and 7 s (RFC 9002 6.2.2). The first try is one datagram and a probe at most two, so five leave in 5 s. All are lost for one phone in 400, before any answer is. | `heavy-loss` |

In one run of the three cases, with 150 phones of each stack, none that was served waited over 5 s. At 30% loss one quinn phone was lost.

## Still open

| What is seen | Why it is no limit |
|---|---|
| Streams wait 5 s or more behind a port that lasts two round trips or less | A port can carry data for its life less one and a half round trips, so at that ratio it is a limit: with no download beside it, a tick waited 14.6 s. But at two round trips a quarter of the time is usable, and a tick beside a download waited 6.75 s. At three, the longest wait was 0.75 s. |
| Many changes of networks or socket in one outage | [7 of 6,000 random runs](bugs/routes-that-stick.md). It was not looked at again. |
| More finished streams are stopped than one packet can name | [The ACK could be split](withheld-acks.md#how-many-stops-go-ahead-of-an-ack). |

**The ports, traced.** We had guessed that the server does not follow a late answer's own packet. It does, and that padded packet pays for one full packet of ticks to the unproved port.
The long waits are runs of answers that leave by a port just before it closes. The server then knows of no other until the phone's next probe, whose 39 bytes pay for no tick of 100.
Over eight seeds the longest wait was 3.8 to 8.0 s at a round trip of 500 ms, 4.3 to 9.9 s at 600 ms, and 5.3 to 12.6 s at 666 ms.

**Full probes, tried and withdrawn** ("Try full probes behind a port that keeps changing"). A phone's probe timeout, the small challenge and the answer take a little over a second, so they meet each port of 1 s at about the same age, and stay late for many rounds.

| Longest wait of eight seeds, at a round trip of | 500 ms | 600 ms | 666 ms |
|---|---|---|---|
| P5's bound | 3.5 s | 3.8 s | 4.0 s |
| As it is | 7.3 s | 9.9 s | 12.6 s |
| A phone whose answer is unacknowledged sends a padded challenge with each probe | 7.3 s | 13.5 s | 12.7 s |
| And the server spends that budget on two probes | 6.7 s | 10.5 s | 11.9 s |

With the first alone the server sent no data to the new port, most likely since its window was full of packets to the old one. With both, a packet of data arrived in each round, and the ticks still did not move.
So the next step is in the order of repairs: that one packet must hold each stream's lowest missing bytes.
