# `open_bi` starved tasks in line once the runtime was 10 ms late (clientfixes-1)

**Found by** a model that tested the fixes to the clients.

**How it showed.** Eight tasks shared one stream and computed for 25 ms each. Half made 2 or 3 requests in 10 s, where all had made 48.

**Cause.** The first fix of [handles-8](handles-8-open-behind-unpolled.md) dissolved the line after 10 ms, and the running task then
found nobody ahead. Time cannot tell a late future from an abandoned one.

**Fix.** The executor's order tells them apart. That file has it.

**Test.** `a_task_that_holds_its_runtime_up_does_not_pass_those_who_wait_in_line`, in the handles' suite.
