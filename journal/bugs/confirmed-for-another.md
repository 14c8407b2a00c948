# A game server was told that a lost message was confirmed

`Group::confirmed` had one outcome for all that a gateway gave to `Group::publish`. With two tasks and a lost home, the first to ask took
`GroupLost`, and the second got `Ok`. It also waited until *nothing* was unconfirmed, so one task that kept publishing starved the other's wait.

| option | verdict |
|---|---|
| Give the error to all who are waiting | A task that publishes now and asks later still gets `Ok`. |
| A count of losses in each clone of `Group` | Every `Member` grows by half, and the starving stays. |
| **`Group::publisher`, with a seat of its own** | Chosen. A member's outcome was already its seat's. The group's flag is gone. |

Tests: `each_of_two_game_servers_is_told_that_its_own_message_was_lost`, `a_game_server_is_confirmed_while_another_keeps_publishing`.
