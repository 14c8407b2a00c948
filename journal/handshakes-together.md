# A busy worker runs its handshakes together

## The problem

Timing each stage of a real gateway's loop showed that new handshakes took 12% of the worker's busy time on `harbor.toml`, at 0.47 ms each. In a warm loop a
first flight takes about 0.1 ms. With handshakes held back and run in a row, on a loaded machine and in the `quick` profile:

| place in the run | first | second | third | later |
|---|---|---|---|---|
| median µs | 410 | 130 | 120 | 110 |

So two thirds of a lone handshake is loading code and tables that the messages in between have pushed out. 0.1.0's scheduler had dropped
an earlier form of gathering together with five other mechanisms.

## Options

| option | verdict |
|---|---|
| Read the handshake socket every 16 ms, as the prototype did | An idle gateway's handshakes would take three times as long. |
| Gather whenever the worker is 65% busy | Built first. A ramp's handshakes alone reached that mark, and then waited for nothing. |
| The same, but not within 0.5 ms of the last handshake | Built. On a slow worker a ramp still waited. |
| Gather for 10 ms when it is 65% busy, and under one datagram in 16 is a handshake's | Built. At 75% busy a handshake's median was 7.8 ms, against 1.4 on a calm worker. Nobody needs the saving there. |
| **The same when it was 87.5% busy in the last 50 ms** | Chosen. The budget is lost in [spells](the-tail.md#the-schedulers-part) when the core is full. |

One gateway switched this on and off, and counted its worker's busy time for each datagram sent. It saved 4.7% (±2.0) at 15,000 phones. At 22,000, on an
overloaded host, it saved 6.5% (±1.1), of which short switching periods may explain 2 points. Gathering for 20 ms saved no more.

**The price** is up to 10 ms more for a handshake, while a worker is nearly full. Below that nothing changes. No gain may make handshakes 5% slower, so it is
**a setting that is off by default**: `EndpointConfig::gather_handshakes`, or `--gather-handshakes`.

## What it showed of the load tests

The first two forms shifted the ramps of the deterministic load tests by a little, and three failed. We shifted their starts by 0 to 19 µs to see why.

| test | limit | what the shifts gave |
|---|---|---|
| `a_writer_moves_beside_the_repairs_that_a_cut_left` | 3 s | About two rounds of 1 s, and three rounds (3.03 s) once in 32. That breaks P5, so a round is now 0.9 s. The longest of 40 waits was then 2.4 s. |
| `phones_whose_messages_become_dear_to_handle_wait_for_that_themselves` | 15 ms | 13.2 to 17.4 ms. It failed 3 of 8 without gathering, and 1 of 8 with it. |
| `players_keep_their_delay_beside_large_rooms_that_grow_loud_slowly` | 25 ms | It failed 1 of 12, with 29 ms. |

The later forms do not gather in a ramp, and the setting is off, so the tests start as they did. **The last two still pass only narrowly**, and any change in timing can fail them. Their limits are unchanged.
