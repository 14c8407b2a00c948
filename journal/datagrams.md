# Datagrams for game state

## The problem

A burst of datagrams vanished after `Ok`, in short fixed queues at both ends, and nothing counted it. After an outage the
queue sent its oldest state first: the test saw a datagram arrive 5.4 s old. And no workload played datagrams at all.

## What was chosen

These were reasoned and tested for behaviour. Their alternatives were not built.

| Question | Choice | Why |
|---|---|---|
| A full queue | `Full`, or `send_datagram_wait` | Dropping the oldest, as quinn does, hides the loss from the only one who can slow down. |
| Its size | 1 MiB, charged to the memory budget in steps of 16 KiB. One step while memory is short | A burst must fit, and an idle phone pays one word. |
| Staleness | A second and four round trips by default, or `expires_after` | A plain second is too short for slow start to get a burst out on a long path. |
| Newer state | `replaces(key)` takes the waiting one's place in line | Going to the back would starve a key that changes faster than the queue drains. |
| Outcomes | `report_as(id)`, once | Only those who ask pay for a record. |
| A close | Waits for the queue, which expiry bounds | A datagram that was taken is sent or counted. |
| Streams beside them | Datagrams claim up to half the window, before stream bytes are accepted | Accepted bytes may not be held up afterwards. |

Each of the seven ways to drop one has its own label in `unreliable_datagrams_dropped_total`.

## At scale

The gateway sends datagrams back, and `workloads/datagrams.toml` checks each one's bytes and that none comes twice.

    moorline phones workloads/datagrams.toml --phones 16000 --duration 6 --threads 16 --gateway-cpus 28-31 -- moorline gateway

Each run sent 1.69 million, or 281,000 a second, to 4 workers on an idle machine. None came back wrong or twice.

| Through | p99, ms | µs a message | Did not come back |
|---|---|---|---|
| handlers | 2.1, 2.0, 2.0 | 10.0, 8.8, 9.6 | 21, 20, 27 |
| the handles (`harbor_async`) | **89, 114**, and a run that was cut short | 11.9, 12.5 | 8,243 and 24,333 |

The example has one thread for all its tasks, which shares the workers' cores, and this rate is beyond it.

## A test that proved nothing

The first test of staleness passed without the fix, because the old queue had turned over by the time that the path was
found again. It now judges each datagram's age as it arrives, and fails on the old code.
