# watches-1, watches-2, watches-6, K7: a take-over lost what an adapter had taken, whenever it excused the reader

**Found by** a model that tested the handles' take-over, and by a model that followed up [a lead](../leads.md) about closes.

**How it showed.** A task read a request with `read_exact`, stored it 100 ms later, and then saved. The phone was told `Ok`, and the request was never stored.

| | The excuse | Lost in 4 deploys |
|---|---|---|
| watches-1 | Another task waited in `delivery` | 12 of 200 |
| watches-2 | An answer that `Member::finish` had ended counted as open | 12 of 200 |
| watches-6 | The stream was unfinished, and the phone's `close` confirmed it | 11 of 400 |
| [K7](k7-confirmed-and-unsaved.md) | The answer was open, the task waited in `delivered`, or it had dropped the reader | Known |

**Cause.** The take-over guessed which unsaved readers it could pass over. It had to pass some over, since a freeze opens no ACKs, so a busy server always has a task that waits for one.
For that reason tasks in `poll_delivered`, which had [no excuse](signals-1-delivery-future-lets-a-deploy-pass.md), made every deploy fail.

**Fix.** The guesses are gone, with the count of waits: an unsaved reader forbids the commit. So that a busy server can still commit, reads through `AsyncRead` that would leave a saved place wait
from just before the freeze (`held_readers.rs`). The network runs for up to 1 s more, the tasks under way save or finish, and the held bytes pass as unread.
A `save` on the open sending half after the read still excuses the reader, since ddf82da's manual lets a task save there.

**Wrong guesses.** Holding reads back had been rejected because it stalls streams, but the freeze's own wait stalled everybody for as long. At first a task that saves and reads again in one poll
looked stuck for 5 s, and failed the deploy. The wait now tells its saves apart. We also took `copy` to be busy while it waits for its writer, but it polls its reader meanwhile.

**Test.** Eleven tests in `src/tests/take_over_tokio_io.rs` failed before. Among them are `what_an_adapter_has_taken_of_a_confirmed_stream_is_not_lost_behind_an_open_answer` and the three after it, which deploy under load
and count what is stored, and `a_close_that_crosses_a_freeze_confirms_no_record_…`. They replace the test that was expected to fail, which asked for those bytes to be read again, and two that demanded the excuses.
The finder's three scripts then lost 0 of 200, 200 and 400.

**Cost.** With `carry_over` and the traits, a deploy delays new reads by up to 1 s and the freeze, in each of up to six attempts. A task that stays unsaved, such as a subscription that never saves its header or a `copy` of a finished upload
to a phone that does not read, makes deploys fail until it saves or ends. Such a server must be drained. That includes a program of ddf82da's that reads through a generic reader and saves only on its connection, or nothing. Its streams were failed before.

The excuse and the hold were mended after a test: see [adapters-1](adapters-1-stale-waker.md) and the four after it.

## What is left

An unfinished stream whose reader waits for more is still failed, and a close may confirm what that reader had taken. `a_close_that_crosses_a_freeze_confirms_no_half_of_a_message_that_is_lost` is expected to fail.

| Option | Why not |
|---|---|
| Read those bytes again | A loop that acts on each record and saves nothing makes the same calls as one that gathers them. The first would act twice, with no error. |
| Look for a close in the spool | The close is `Ok` once its bytes are acknowledged, which was earlier. Its packet can be late or lost. |
| Stop the stream, and commit once that is acknowledged | A phone whose close was lost looks like one that has vanished, so it is the next row. |
| Forbid the commit | Any one phone that pauses in mid-message would forbid every deploy, however well the program saves. |
