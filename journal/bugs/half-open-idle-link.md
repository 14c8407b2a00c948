# A hand-over lost its groups long after a cut had healed

A cut ends a link only at the end that has something to send. Since idle links sleep, the other end kept it for up to 20 minutes, and as the oldest it was the one to use.
A log that was sent on it was lost, and its members got `GroupLost` in a planned evacuation.

A gateway now probes all its links to a sibling when a new one comes up, or when the sibling says on another that one has ended. The end that gave up always does one or the other.
Probing every pair with two links each second would be shorter, but simultaneous dials are common, and those pairs would never sleep.

Test: `a_hand_over_loses_nobody_long_after_a_cut_has_ended_an_idle_link_at_one_end`.
