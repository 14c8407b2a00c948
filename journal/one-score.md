# Three marks, back-pressure and one eviction score: built, and reverted

## The problem

The budget had six marks, a reserve, six reasons for blame and two systems of strikes, and seven rows of the known issues.
A review blamed credit that no memory backs, and proposed:

- a connection window that starts small, and past the first mark returns on reading;
- past the second, eviction by one score, bytes held times the oldest byte's age, for groups' members too;
- past the third, refusals.

## What was built

The commits are "Try a small connection window whose credit returns on reading while memory is short" and "Try three marks and
one eviction score, for connections and members alike". Together they are 280 lines shorter, before their dead code is removed.
The window starts at two stream windows, and doubles while the reader keeps up. Doubling it regardless gained nothing: it was past
the test's budget before the first mark. Age stops while a connection waits for us. Neither was tuned further.

| | before | back-pressure alone | with the score | what was kept |
|---|---|---|---|---|
| Tests of known issues that pass, of 8 scripted | 0 | 2 | 2 | 3 |
| Other scripted tests that fail, of 776 | 0 | 7 | 30 | 0 |
| Six messages of 30 KB that are read whole, on a budget of 200 KB | Delivered | **Nothing read in 120 s, and no error** | Fails | Delivered |
| Connections ended, of 20 uploads to a paused application | 0 | 0 | **13** | 0 |
| Rooms in which a member that reads is reset, of seeds 0 to 199 | Not run | Not run | **5** | 0 |

Some of those failures are tests that count on the old window, and could be mended. The last three rows could not.

- **Back-pressure deadlocks.** A handler may leave half a message unread until the rest comes. Halves on several streams then fill
  the window, and the rest has no credit. The transport cannot tell that from a pause, so only the application can ask for it,
  with `receive_limit`. Nor does it bound memory: 64 KiB for each of 500,000 phones is 30 times the budget.
- **The score breaks that deadlock by ending the connection.** It does not ask whose fault the age is. So it ends a paused
  application's peers at five eighths, and readers with a long backlog, to let newcomers in. P5 puts them the other way round.
- **A member's lag outlasts our lateness.** Stopping the clock is not enough: once it runs again, the bytes that we piled up count
  against a member that is catching up. Excusing them is what the strikes' record does.

## What was kept

Each of these removes something. Four marks are left: a half, five eighths, three quarters and all.

| Removed | Effect |
|---|---|
| The guess that tells half a message from a pause, by whether the window is full | Whatever is long unread beyond one stream window does not count toward refusals. Keeping newcomers out of 1 GiB took 192 connections with 128 full streams each, and now takes 24,576. |
| The mark at fifteen sixteenths | Those bytes still go first, and only once the whole budget is spent. |
| The mark at nine sixteenths | Senders share five eighths. |
| The reserve's cap of a sixteenth | A member that needs a tenth of the budget in flight is no longer reset. Its room was 0.125 s behind after 20 s. |
| The 0.3 s after each deploy in which no member was judged | A slow member is reset although servers last a third of a second. |

The first has a price. An application that pauses with many wide windows now lets newcomers in, and if those upload too, the
largest holders are ended sooner.

Two wrong guesses. The 0.3 s also excused, by accident, the lag that a successor inherits: without it a listener that had just resumed
never got its backlog. The first review after a deploy now does that on purpose. And letting every blocked member draw on the reserve, strikes or not, left the room 2 s behind.

## What is a limit

| Row | Arithmetic |
|---|---|
| Unread streams pass the budget | Backing all credit leaves 1 GiB / 500,000 = 2 KiB for each phone, under two packets. Any more can be spent at once. The choice is then between an explicit end and the deadlock above. |
| Small half messages keep newcomers out | Of bounded memory, never ending an honest connection and always admitting, two can hold. 768 MiB / 32 KiB = 24,576 connections. |
| A peer that reconnects | It holds only what it has sent within its patience of 1 s, so 768 MiB takes 6.4 Gbit/s. One that stretches its round trip for the full 10 s needs a tenth of that. |
| A room of long messages stands still | A log that must shrink has to take in less than it frees, and frees a byte when every member has it. 512 KiB to 10,000 members is 5 GB. We wait for twice that: any factor above one would do, and shrinks it more slowly. Members that are owed bytes keep moving. |
| A window just too small | 128 KiB, with credit for half at a time and a round trip of 60 ms, is 1.09 MB/s before any delay of either end. The member of room 1978 took 0.95 of its room's 1.0, so its lag grows without bound, or the whole room slows to its pace. |
| Tasks that publish through the `Group` lose their places in a deploy | The successor's tasks are new, and only a `Member` has a name in the record. |

Part of the narrow window's row was ours after all. Of 1,600 rooms held to a busy scene and the longest path, three still reset a reader. Two
had just over 64 KiB in flight of a window of 128: each burst ended a little past the half that earns credit. A wide window that limits its
peer and cannot grow now returns credit by quarters. Doing so whether or not it limits the peer failed
`bytes_that_a_frame_accepts_leave_within_the_deadline_and_fill_the_path`, with 150 ms against 100, and we did not trace why.

All 1,600 now pass, and none needs the excuse below. But the third, room 1770, passes only by chance: with 0.5% loss its member's congestion
window stayed at 16 to 28 KB, and it was reset after the 9 s of a slow path. Keel does far better at that loss in its grid, and we did not find why not here.

The simulator's rule for rooms had assumed that every reader can keep up. It now allows a reader's reset if the room has said over half
a window in each round trip for 3 s, and counts those. Of its scenes, only busy rooms on the longest path can.
