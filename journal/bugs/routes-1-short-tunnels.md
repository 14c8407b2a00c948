# routes-1: short-lived tunnels left a gateway mute for good

**Found by** a model that tested the Rust client on changing networks.

**How it showed.** With a ferry key, after 3 s in which each tunnel ended early, 5 of 5 phones timed out on a working tunnel.

**Cause.** A stamp puts the ferry's socket in `Route::local`, so each tunnel passed for a preferred address and took one of the phone's three spare IDs. Their retirements went to a dead tunnel.

**Fix.** `changes_local` compares only our own address. A phone also sends fresh IDs with every third tunnel that has had no answer, since ferries may reach a gateway at different addresses.

**Test.** `a_run_of_short_lived_tunnels_does_not_leave_the_gateway_without_ids`, which failed without the fix. The finder's script passed in one run, as did its control: 0 of 5 phones were lost, and none with a gateway and a ferry of 0.2.0.

**Cost.** None expected. It was not timed.
