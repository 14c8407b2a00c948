# When a process may exit

## The problem

Four waits each had their own idea of the end. `Listener::drain` ignored tasks, and lost 20 of 20 purchases. `evacuate` gave them until the instant at which it closed
their connections, and lost 80 of 1,740 requests. The cluster gave room messages up after a minute, or at once if their home looked cut off. All then reported success.

## Options

These were weighed by reading. Only the last was built.

| option | why not |
|---|---|
| Close connections earlier, to leave the tasks time | Any margin is a guess at the application's store. |
| Return a `Result` at the deadline | A released program ignores it, exits, and loses as before. One that has the call in a `match` arm no longer compiles. |
| A minute of overtime in the library | It loses the same data, later. |
| **Wait for as long as anything is owed, and let the caller give up** | Built. |

`Endpoint::owed` is the one question. A caller with a deadline of its own cancels or shuts down, and asks it. `moorline gateway` is such a caller:
supervisors kill it at 90 s, so it gives up at 85, says what it loses, and exits with 1.

## The price

The library cannot tell a slow store from a stream that was forgotten in a list. Such a program no longer exits by itself, as was already so in a hand-over.
Three of our own tests held a stream across their drain. Two had only sent, so a connection that has never had a receiving half does not count: it has confirmed nothing.
The third now drops its streams when the connection ends.
