# Naming a membership in a JOIN

A gateway could not tell a repeated first JOIN from a new call of `join`. So a lost WELCOME cost the player its seat, and with it confirmed messages, with no gap.
The JOIN had to say which call it belongs to, and new phones had to work on 0.3.0's gateways, since a deploy can roll back.

| Option | A new phone on a 0.3.0 gateway | |
|---|---|---|
| A new field, or a third value of `first` | Closed with code 2, which ends the session | That parser refuses any further byte or value |
| Version 2 of HELLO, and a second try with version 1 | Works | JOINs go in the first flight, before the version is known, so every login would take a round trip more |
| The gateway guesses: a live seat that has said nothing is a repeat | Works | It cannot cure a join that meets its own ended seat. It is kept for 0.3.0's phones. |
| **The attempt's high bits** | Works, with 0.3.0's bug | |

The attempt is `membership × 2^32 + tries`. A log compares attempts only within one seat, where they still rise. An attempt below 2^32 is a phone that names no membership.
With 24 low bits a page could have used plain numbers, but an old session with 16 million joins would have been misread.

**Cost.** A JOIN is 6 or 7 bytes longer. A session can send 2^30 JOINs, which at the gateway's 8 a second is four years.
