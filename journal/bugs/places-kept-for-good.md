# A room stalled for good behind a place that nobody would use

[Time alone loses no member](../time-loses-nobody.md) took away the timers that had also cleared up stale places. A stale place holds the window, so the room stopped for everybody
256 KiB later, with no error. The sweeps missed it because a room seldom carries that much after its last fault. All four ways were found by asking who frees each place.

| how | fix | test |
|---|---|---|
| A cut of 2.4 s ends a link at the replica only. It attaches by a new one, and then the old one ends at the home. The home calls for ever, since the replica exists and has no reason to attach. | A replica that is called by the home that it is attached to attaches again. | `a_room_goes_on_after_a_cut_that_only_one_end_of_a_link_has_noticed` |
| No fault: two gateways have two links. The new home's `Rehomed` goes by one and is declined, after the replica has attached by the other. | The same. | `a_room_goes_on_after_a_hand_over_between_gateways_with_two_links` |
| No fault: after two hand-overs, the first `Rehomed` comes last. The replica goes back to that home, is sent on, and attaches by the other link. | A replica that goes over declines the way that it leaves. | `a_room_goes_on_after_two_hand_overs_whose_news_comes_out_of_order` |
| A member moves to a gateway that is cut off from the home. Its source kept the place for as long as the cut lasted. | The target relieves the sources when it loses its members. | `a_room_goes_on_after_members_have_moved_to_a_gateway_that_is_cut_off_from_its_home` |

Answering such a call with `Absent` would be cheaper. But the replica's own link may be the one that has ended, and then it would give up the place that it needs.

A wrong guess: that the old home's `Elsewhere` repairs a replica that has gone over. It is ignored, since it comes by another way.
