# settles-1, settles-2: a deploy waited for the wrong unsaved readers

**Found by** a model that tested [the first form of that wait](k7-confirmed-and-unsaved.md).

| | How it showed | Cause | Fix |
|---|---|---|---|
| settles-1 | A task answered, finished, and stored 40 ms later. 19 of 997 uploads were lost, with a clean answer. | An answer counted as open until its FIN was acknowledged, and a freeze opens no ACKs. | It counts as open until `finish`. |
| settles-2 | A task that had dropped its reader and still held the sender made every deploy fail. That was new with the wait. | The mark outlives the reader, so that a successor does not read an empty request. | A dropped reader keeps its mark, but forbids no commit. A one-way stream that is dropped does not pass either. |

**A task that waits in `delivered` forbids nothing.** It waits for its peer. Under load a freeze would always find one, and so would any vanished phone hold every deploy up.
One that stores its request only after that wait can therefore still lose it, and only its successor hears.

**Tests.** `or_behind_an_answer_that_is_finished_and_on_its_way` and `neither_a_dropped_reader_nor_a_task_that_waits_for_its_answer_to_arrive_forbids_a_take_over`. Both failed before.
The finder's runs then lost 0 of 1,066 uploads in 8 deploys, and passed 2 deploys of 2 beside dropped readers.

**Cost.** With `carry_over`, a lock for each poll of `delivered`.
