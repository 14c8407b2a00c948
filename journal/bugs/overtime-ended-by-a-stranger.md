# An evacuation gave up on a slow home because another gateway left

Past its deadline, a gateway stayed for unconfirmed messages only while it knew of no fault anywhere. A sibling's clean exit ends a link a moment before that sibling is out,
which counts as one. So when two were stopped together, one could exit with messages that their home was about to confirm. No FIN had been sent for them.

It now stays while any of them has a home within reach. Requiring that the fault last some seconds would be one more timer, and an unrelated cut would still lose them.

Test: `a_gateway_waits_for_a_slow_home_although_another_sibling_exits`.
