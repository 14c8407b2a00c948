# tracks-14: the guide's login refused a good token, and dropped the message behind it

**Found by** a model that tested other testers' leads.

**How it showed.** 4 to 9 of 100 phones that did not read their welcome had a delivered message that nobody heard.

**Cause.** `login` gave up when the welcome could not be sent.

**Fix.** It ignores that error, as the manual's fourth rule says.

**Test.** `a_phone_that_does_not_read_its_welcome_is_heard`. It failed without the fix, and the tester's script now passes.

**Cost.** None.
