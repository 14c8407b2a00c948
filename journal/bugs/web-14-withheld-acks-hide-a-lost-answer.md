# web-14: withheld ACKs hid the loss of a session's answer

**Found by** a model that followed up a lead on [web-12's fix](web-12-early-streams-in-a-take-over.md), with a scripted test. Browsers withhold no ACKs, so it took a client of ours, or a client whose request is lost behind its own early streams.

**How it showed.** A server accepted a session and sent six streams, and its answer was lost twice. The session did not begin, and the server's probes backed off.

**Two causes.**

1. Every packet after the lost one was one of those that wait for the session, and so were the probes, which repeat the oldest. With no later ACK, the server never found that the answer was lost.
2. Those packets are repaired again and again. Streams of a raised priority left every eighth repair to whichever stream was next, which with ten of them was always one of their own.

**Fix.** An end that withholds such an ACK sends a PING. The packet that answers it is acknowledged, and shows the loss. The eighth repair goes to a stream of a lower priority, if one waits.

**What is left.** The wait still depends on the sender's repairing the request or the answer in its turn. A server of 0.2.0 with raised priorities may not, and the dial then times out.

**Test.** `a_servers_first_streams_do_not_keep_out_its_answer_when_that_is_lost` failed without either part. In its 144 cases the session now begins within a second.

**Cost.** A PING and its ACK for each flight that comes ahead of a session.

**Since [wakers-2](wakers-2-withheld-acks-keep-out-a-lost-request.md),** only a packet with a FIN waits for the session. Both parts stay for those.

**The limit of 16 early streams is gone.** A client now [waits for its stream limits](web-12-early-streams-in-a-take-over.md#closed-lower-limits-until-the-session) where it was closed. `many_streams_behind_a_lost_request_all_arrive` is the test.
