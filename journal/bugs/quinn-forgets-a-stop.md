# quinn's `stopped()` can miss a stop

**Seen.** [Six of 37,000 uploads](../moves-tested.md#what-did-not) that a handler had stopped got `None` from quinn's `stopped()`, which was called straight after `finish`.

**Cause, in quinn 0.11.12.** The code of a stop is kept only in the stream's state. `StreamEvent::Stopped` wakes the task and passes it nothing, and the task reads the
state when it next runs. `received_ack_of` frees a finished stream at its last ACK, stopped or not, and `stopped()` answers `None` for a freed stream. We acknowledge
the FIN only after quinn has acknowledged the stop, so the task has one round trip in which to run. On loopback that is 0.1 ms.

**Proof.** `quinn_forgets_a_stop_for_a_slow_task_whether_we_or_quinn_sent_it` asks twice about one stream, before the stop arrives. The task that runs when it is woken
gets the code, so our stop came in time. The one that runs after the stream is freed gets `None`, and so it does against a quinn server.

A control run sent 8,000 uploads of 30 KB to each server, on loopback with three threads of tokio. Each server stopped a stream as soon as it accepted it.

| server | told of the stop | `None`, although quinn had counted a STOP_SENDING | `None`, before any had come |
|---|---|---|---|
| quinn | 4,129 | 3,209 | 662 |
| Moorline | 6,918 | 0 | 1,082 |

We take the last column for uploads that were acknowledged whole before the application accepted them. This run did not check that, and it did not meet the rare miss either.

**Can a receiver mend it?** No.

- *Withhold the FIN's ACK until quinn resets the stream.* We had believed that quinn never resets a finished stream. By its source it does, if its `SendStream` is dropped after the stop.
  But one that was dropped before the stop is never reset, and the receiver cannot tell which it has. That FIN would be repeated for good, each time as a loss.
- *Withhold it for a fixed time.* That is a guess at the peer's scheduler, which makes the miss rarer and no less possible. Meanwhile every later packet goes unacknowledged or
  shows a loss, which [once cut an upload to a fiftieth](../discarded-data.md).

So nothing changes, and `docs/interop.md` lists it as quinn's behaviour. The test fails when quinn mends it.
