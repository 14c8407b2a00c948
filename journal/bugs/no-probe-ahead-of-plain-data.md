# No probe ahead of plain stream data

Every send puts the probe timeout off. So a sender whose path has narrowed hears nothing until its window is full, unless a small probe goes ahead now and then. That rule asked whether the plan was `Frames`.
A later change for speed gave the usual packet a plan of its own, `Streams`, and the rule then applied only beside unreliable datagrams or other frames. Its test sent datagrams. 0.1.0 did not have the fault.

It was found by reading. The rule now takes both plans, and `a_game_that_sends_only_a_stream_finds_that_its_path_has_narrowed` tests it. Its first byte arrives after 594 ms, for 858.
