# Split seed 90019 lost three messages

**Found by** fresh seeds of `--groups --split`, which a model ran after it had mended rooms. The other 949 passed.

**How it showed.** Three messages that were accepted from phones were in no order at the end, although no gateway died.

**Cause.** Both keepers had the entries, and the home went out before a lossy link had brought them to anybody. The second keeper took the log over, passed it to a third, and then all had been out, so the log ended.
Only a home knew whom it had sent what. Any other copy counted all its entries as read, and told their gateway not to send them to the next log.

Two siblings: a home that had had no reader for 3 s trimmed unread entries, which then counted as read too. And a restarted gateway that had a mark in the old log answered for its last process.

**Fix.** Each keeper has the home's record of who may have read how far (`log/reach.rs`), and a reader is sent nothing until all keepers have it in theirs. So whichever copy is the last asks the right gateways.
A log with no reader keeps what nobody has read, within the bound of its history.

**Options.** Asking every gateway needs no record, but one dead stranger would hold up each answer, and a gateway that has no mark cannot tell "never read it" from "forgotten" without the attempt's number.

**Tests.** `what_nobody_has_read_goes_to_the_next_log_although_its_log_had_changed_homes`: three of its four cases failed before. `heavy_loss_costs_no_phone_a_message` plays the seed, whose timing the fix changes.
The restarted gateway has no test.

**Cost.** A gateway that attaches behind a log's head gets its first entries a round trip between the keepers later. Their lists of readers grow by 18 bytes a reader. Not timed.
