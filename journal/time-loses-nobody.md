# Time alone loses no member

## The problem

After [the first fixes](bugs/overload-loses-rooms.md), an evacuation in a deep overload still reset room streams with code 3, and lost what
those members published. Each fix had made one wait longer. Reading every timer on an evacuation's path gave these:

| guess | what broke it | now |
|---|---|---|
| A member waits 3 s for a home that has put it off, or that points elsewhere. | A hand-over or a status was behind a link's backlog. | The 3 s count only while a fault is known. |
| A home keeps 2 to 3 s of history for members between gateways. | A slower move. | The source acknowledges nothing past the member's place until the target says `Seated`. |
| A reader holds the window for 1 s after a hand-over, and its place for 10 s. | Its `Elsewhere` was late. | They count only during a fault. Otherwise the home calls that gateway, which answers `Absent` if it has no replica. |
| An evacuation's wish lasts 1 s, and its target must answer within it. | With a longer round trip nobody moved. | A wish lasts until it has been tried, or its target takes no records. |
| After 3 s with no new wish, the drain begins. | The same. | Not while a wish or an answer is awaited. |
| The process exits at its deadline. | It still had unconfirmed messages. | It stays for them unless a fault is known, for up to a minute. |
| A link ends after 2.25 s of silence. | A round trip of that length. | Two round trips more. This one is still a timer, since it is how a cut is found. |
| A beat gets through a socket within 0.9 s. | See below. | Beats have two lanes. |

## A fault is known

Only two things can keep an answer away for good: a gateway that is out, and a link that has ended or cannot be dialled. Every status now says
whether its sender has either. A gateway's ring is *sound* if it has neither and hears of neither, and `PutOff` carries that. So the news goes two hops: from the gateway that
cannot hand a log over, by the home whose inquiry waits for it, to the member. It goes no further, so it cannot circle.

Naming the very gateway that each attach waits for would be exact. But it takes a chain of blame through inquiries and hand-overs, and gains only in an overload with
an unrelated cut, where members are lost after 3 s as before.

## The mover's place

| option | why not |
|---|---|
| A longer history | Every room pays all the time, it is cut to 16 KiB when memory is short, and it is still a guess. |
| The target answers a record only once it has attached | Only 64 records may await an answer, so every evacuation would go at the pace of the slowest home. |
| The source tells the home | The home may change during the move. |
| **The source withholds its ack** | Built. The window already bounds what that costs. A room that carries 256 KiB during a move waits for it. |

A kept place must not count as a seat's need. A replica attaches again when its need moves back, so a lower kept place would hide a newcomer's.

## A busy gateway was put out

With all of that, `testbed/cluster/faults.py evacuations --rooms 700`, with five gateways on two cores of a busy machine, still reset 674 streams, ended 11 connections and lost 4,082
messages. One gateway had gone out for 1.2 s, and sockets had overflowed: beats shared the players' 16 MB queue.

| option | why not |
|---|---|
| A longer lease | A lost machine's rooms must work in 2 s. |
| A third socket for each worker | It would serve links too, but costs a system call in every round, and changes the steering, the XDP program and every host. |
| The handshakes' socket | A flood of Initials fills that one. |
| **Either: a beat changes socket whenever the last had no answer** | Built. Only the header's form differs, and the answer has its beat's. |

Four more runs, two with 700 rooms and two with 900, ended no term, gave no code 3 and lost no message. Their worst delays were 2.2, 3.2, 6.2 and 7.0 s. None of them overflowed a socket of the gateways
that were left, so only the simulator shows the lanes at work.

## A home that dies amid an evacuation

Its rooms took 2.5 s. The leaving gateway had sent it logs, and answered no inquiry until that link had ended, which takes a second longer than going out.
A log now names its target's term and is refused in any other, so its sender can give it up as soon as that term has left the view. The test demands 1.6 s, and the 20 such rooms of one run of `faults.py killed_in_evacuation` took 1.26 s at most.

## The simulator

A quarter of `--groups`' planned seeds now evacuate a gateway while every link is up to 2.5 s behind. Five scripted tests fail on the code before.

Wrong guesses: with 6 s each way I took a room's window for a stall, since 256 KiB in a round trip of 12 s is less than the room published. And 7 of 600 seeds timed phones out, which I first blamed on loss.
A record that takes longer than the idle timeout ends its connection, so those seeds have one of 2 minutes, not 6 s.
