# tally-3: repeated deploys starve a full room's publishers

**Found by** a model that checked a record of clients against every promise.

**How it showed.** With a budget of 2 MiB and repeated deploys, senders in full rooms waited 14, 17 and 43 s, against 6.7 s
without deploys. Nothing was lost.

**Cause.** Not traced. Probably the order of the publishers that wait does not pass a take-over.

**Fix.** None was tried.

**Test.** None yet.

**Cost.** None.
