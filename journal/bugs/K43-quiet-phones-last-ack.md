# A quiet phone's last ACK paid for only two challenges

**Found by** a model that [fixed the same for phones that listen to ticks](streams-9-leads-7-mute-server.md).

**How it showed.** A NAT gave a quiet phone's ACK a new port, and an outage followed. A message that was sent into the outage came only after the keep-alive.

**Cause.** A server may send an unproved address three times what came from it, so 42 bytes paid for two challenges. We had concluded that a server cannot fix that, and overlooked that the phone sets the price.

**Fix.** A client that has neither talked nor had a flow for 1.25 s makes its lone ACK up to 199 bytes long. That pays for a dozen challenges, and unpadded ones now back off to 1.5 s only.
They last until the default keep-alive, from when on the phone asks by itself. The ACK frame is repeated, since PADDING would put the packet in flight.

| Option | Outcome |
|---|---|
| A size that follows `keep_alive`, up to 399 bytes | Written, and taken out before it ran. Two such ACKs pay for a padded challenge, which RFC 9000 8.2.1 then demands, and which takes the whole budget. |
| Every lone ACK outside a flow, also just after the phone has talked | It closes that gap too, but every answer to a request pays. Two crowds then missed their bounds: 15.9 ms against 15, and 3.025 s against 3. We did not find out whether by the bytes or by chance. |
| A PING after every lone ACK | Rejected earlier: it doubles a quiet phone's packets. |

**Tests**, in `moorline-core/tests/faults/unanswered.rs`. `a_quiet_phone_gets_a_message_that_was_sent_in_an_outage_after_a_rebinding` was expected to fail, and passes unchanged.
`a_quiet_phone_that_was_rebound_gets_its_message_after_an_outage_of_any_length` tries 0.3 to 26 s.

**Cost.** About 155 more bytes for each message to a quiet phone, and five more ACK frames to parse. No more packets. CPU not measured.

**Left.** An outage of over 10 s with a longer keep-alive or none: that is [a limit](../limits-of-paths.md). A port that changes between a phone's request and its ACK of the answer. Other stacks' phones.
