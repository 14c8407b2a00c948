# A dial on TCP alone could fail across its ferry's restart

**Found by** the model that fixed handsets-5, when `an_unanswered_dial_outlasts_its_tunnel` failed once. On the code before that fix, it and its neighbours failed 9 runs of 360 on a busy machine.

**Causes,** from the qlogs. If only a part of the server's answer had come, the dial went on with that handshake, which the server answers only at the old tunnel's address. A dial with no other route never began anew.
And if the first redial came before the new ferry listened, that second failure ended the dial as `Unreachable`.

**Fix.** A half-answered dial begins anew on a new tunnel. One for which a tunnel has opened is not ended by refusals.

**Tests.** `a_dial_whose_tunnel_ends_halfway_through_the_answer_begins_anew` and `a_dial_whose_tunnel_had_opened_waits_for_its_ferrys_restart` failed without it. The two real ones then passed 480 runs.

**Cost.** If the ferry stays away, such a dial fails at its timeout and not at once.
