# Rule 2: there is no "pending" flag to lose

## The problem

MsQuic's empty-send stall (825 late messages in 30 s at 5,000 phones) is one call site that did not
set a flag. The kind is "state that says there is work, kept in step by hand".

## What was built

Two guards, one inside the other.

- `Residents::with` is the only way to a `&mut Connection`. When the closure returns it calls
  `Connection::next`, a pure function, and files the answer: run queue, timer wheel, move or removal.
- `Streams::update` is the only way to a `&mut Stream`. Afterwards it recomputes the stream's three
  interests into bit sets, and derives everything else from the difference between before and after:
  held bytes, bytes to queue for departure, allowance to refund, connection credit used, and stream
  credit to return. `reset` does not refund anything. It lowers an offset, and `update` notices.

Closures were chosen over `Drop` guards: a closure can sit inside `catch_unwind`, and "during a panic
only mark it dead" is then just the `Err` arm.

`next` and the sender use the same `plan` function. If they had separate predicates, "wants to send"
with nothing to send would spin and the reverse would stall. The sender asserts that a planned datagram
has content, so a disagreement ends one connection loudly.

## Options for filing streams

| option | why not |
|---|---|
| Intrusive lists, as s2n-quic has | They need `unsafe` or `Rc`, and "is it on the list" is the very flag that we want to avoid. |
| A queue of IDs for each interest | An allocation and a cache miss for each connection, and filing twice is a bug. |
| **Bit sets by position** | 24 bytes inline for 64 streams. Filing is idempotent, so the auditor just compares. |

## Timers

A send sets a probe timer that the ACK then cancels, so nearly every timer is moved before it fires.
A lazy wheel of vectors was rejected on arithmetic: each firing refiles a far idle timer, and a phone
in a match would collect 30 a second for 30 s, or 3.6 KB. The wheel is instead a doubly linked list in
a dense array with one entry a connection. Moving a timer later is one store, and a stale entry is
refiled without touching the connection.

## The auditor

It visits every connection in 10 s and checks four things from scratch: the filing against `next`, the
queue against the inbox, each stream's bits and the totals, and the bytes in flight. The same visit does
the slow chores that would otherwise each need a timer: moving to the current reset key, closing
holdouts of a retired secret, and freeing key schedules and spare capacity.
