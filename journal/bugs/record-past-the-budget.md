# A gateway adopted a record that was larger than its memory budget

A target asked only whether it was short of memory already, which was enough while records had 1 MiB at most. It now counts the record's length too.

The pieces are still not charged while they arrive, one record for each link. Charging them would end the target's own connections for a record that it then refuses.

Test: `a_gateway_refuses_a_record_that_its_memory_budget_has_no_room_for`.
