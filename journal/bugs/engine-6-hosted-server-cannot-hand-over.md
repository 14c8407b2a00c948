# A hosted server with ten frames a second often could not hand over

**Found by** the tester of game engines, a model. With frames of 100 ms, 14 of 19 take-overs failed all six tries.

**The cause.** A freeze asks each worker six or more things in turn. After each, `step` asked for a sleep, so each waited for the next frame.

**The fix.** Just before the freeze the workers are called once, with no hurry. From then on a hosted `step` gives `Again` for up to 25 ms after each job, so
the host stays for the next. It does not while another worker has a job, since one thread may step both. The limit lets a `pause` that needs the host's thread end.

**The test.** `a_server_that_its_host_steps_five_times_a_second_hands_over` failed before.

**The cost.** The host's frame lasts as long as the freeze. Several workers that share one slow thread still take a frame for every two jobs.
