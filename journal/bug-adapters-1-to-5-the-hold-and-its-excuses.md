# adapters-1 to adapters-5: faults in the take-over's new wait for unsaved readers

**Found by** a model that tested [that fix](bug-watches-1-2-6-unsaved-bytes-forbid-a-commit.md).

| | How it showed | Cause | Fix |
|---|---|---|---|
| adapters-1 | 36 of 285 closes were `Ok` for records that a task was storing beside `received_reset`, or after a read that had timed out. | Any waker counted as a read that waits for the peer. | Only a read's does. A cancelled read cannot be seen, so such readers now get the hold's second too. |
| adapters-2 | 21 of 350 delivered requests were lost beside ticks that saved on the sending half. | Any `save` there excused the reader. | It does so only on a listener whose readers have never saved, and after the hold's second. |
| adapters-3 | A successor that hung in the hold stalled new reads for 10 s. | The hold ended only with the attempt. | A thread ends it after 2 s. The look in the pause still guards the commit. |
| adapters-4 | A download server that saves on its sender, as ddf82da's manual allows, could not be deployed under load. | The excuse lapsed at `finish`. | It lasts as long as the connection. |
| adapters-5 | 36 of 290 closes were `Ok` for records that `stop_and_keep` had kept. | Its error looked like the peer's reset. | Kept bytes count as confirmed, in a successor too. |

**Rejected.** With no excuse for a sender's `save`, adapters-4 stays. With one for every program, adapters-2 does.

**Test.** One for each in `src/tests/take_over_tokio_io.rs`, and two for adapters-1. Each failed without its fix.
The finder's scripts then lost nothing, the worst answer beside a hung successor took 2.4 s, and the download server was deployed in 3.2 s.

**Cost.** Any unsaved reader, even one that waits for its peer, now costs a deploy the hold's whole second. A program that saves on some readers must do so on all.
In one whose readers never save, a request is lost if the sending half has saved and the task needs over a second more to store it. Its answer may have been finished, which used to forbid the commit.
