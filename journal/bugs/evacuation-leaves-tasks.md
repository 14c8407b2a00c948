# An evacuation on the handles lost closed connections' messages

`Listener::evacuate` said that the process may exit once the endpoint was empty and its groups had nothing unconfirmed. A task that
was still storing or relaying a closed connection's acknowledged bytes counted for neither. The second of quiet before the
exit hid this from any store that takes less, [the outside check's](../cluster-check.md) too. It was found by reading the call beside the take-over's.

A take-over already asks the census which ended connections the application still holds. `evacuate` now asks the same, and then
whether the homes have everything, up to its deadline. `drain` does not, since 0.1.0's programs may hold a stream across it.

Test: `an_evacuation_waits_for_the_task_that_relays_a_closed_connections_last_message`.
