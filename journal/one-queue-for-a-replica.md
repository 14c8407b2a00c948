# One queue for a replica

## The problem

A replica kept each seat's unconfirmed entries apart, and sent them by seat. Seven bugs came of that, or of the home's dropping what it had no memory for:
[rooms-2](bugs/rooms-2-short-home-hears-one-seat.md), [rooms-9](bugs/rooms-9-fin-overtakes-a-message.md), [tracks-2](bugs/tracks-2-member-hears-the-past.md) to
[tracks-5](bugs/tracks-5-close-ok-without-the-result.md), and [crush-1](bugs/crush-1-burst-shuts-a-cluster.md).

## The invariant

*A replica sends and repeats in the order of publication, within its home's credit. A feed begins and ends behind the messages that the queue held at that call.*

The queue has only each entry's seat and length. The bytes stay with the seats, so a moved member's record is as it was.

| Option | Verdict |
|---|---|
| Delay only the finishing entry | Not built. One task's messages would still swap. |
| One queue, and the home goes on dropping | Not built. One gateway could still starve another. |
| The home stops reading its link | Not built. That would also stop the acks that free its memory. |
| **One queue, and credit** | Built. Four publishers to a home at 85% of its budget got 0 to 90 messages in before, and are within a factor of two now. A backlog of 6 MB was unconfirmed after 3 s, and now crosses the link once. Both are simulated. |

## What the queue alone did not cure

- **A join and a close are no entries.** Each waits for the latest message of *another* seat. Waiting for a member's own would spoil the verdict of a close that owes its peer nothing.
- **A dropped member must wait too.** From another thread a close is only queued, so the drop reaches the replica first.
- **`Repeated` came ahead of the entry.** It let the queue pass a message that members had yet to get. Now only a seat that has skipped a part of the log acts on it.
- **A finished member that moved** had its end sent by two gateways, and the quicker link won. It stays until the earlier messages have come back.
- **Credit could keep a loud member from ever moving**, since a member with unsent messages stays. A try sends through that member's last entry, whatever the credit.
- **Each return of a member added a copy** of its unconfirmed messages: 600 KB for one of 50 KB, after a dozen moves. It now stays while another seat here holds the same entries.

## Wrong guesses

crush-1's 32 KiB a visit was put down to the home's dropping, and the scripted test agreed. It had no listener. The real gateways were as slow after the fix, because a withheld ack also waited for a visit.

The guard that undoes a departure's holds looked safe by construction. But a departure calls itself for its second try, and the first try's guard was dropped after the second had
sent the record. One sweep passed with that.

## With 0.2.0

An old home gives no credit, so a replica keeps to 256 KiB, and sends only that much again. An old replica ignores credit, and a new home takes all that it sends.
One run of two old and two new gateways, with 5 deploys, 6 pauses, 5 short cuts and 1,615 moves, had 481,261 deliveries, none wrong and none missing.
Another, with kills and budgets of 6 MiB, had 409,171 and none wrong. Its killed homes lost their logs, each of which had one copy then.

## Cost

Not timed. One room on one gateway has at most 256 KiB and one message in flight, which is the window in which its entries come back anyway.
