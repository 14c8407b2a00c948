# web-12: a take-over closed a session whose streams had come ahead of its request

**Found by** a model that tested browsers by WebTransport.

**How it showed.** 0 of 15 confirmed streams were read, in either process.

**Cause.** Their announcements and endings were closures, which cannot be saved.

**Fix.** They are announced from their roles, and their endings are plain data. The record has a new type, since 0.2.0 would restore those roles and never announce them. So a roll-back to 0.2.0 still closes such a session, with an error.

**Test.** `streams_that_came_ahead_of_the_request_pass_a_deploy`. It failed without the fix, and the tester's script now passes.

**Cost.** None.
