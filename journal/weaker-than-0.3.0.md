# What the manual promises less than in 0.3.0

A model compared the manual's pages with 0.3.0's. None of these is a fix by itself, so each is either a price or still owed.

| Now | 0.3.0 | For |
|---|---|---|
| If one copy has restarted and the others are silent for 40 s, the room begins again with a gap. | It waited, and lost nothing. | admitted-5. It can give up confirmed messages that two living copies hold. |
| A zone's loss is borne only if it has at most two voters. | Any one zone of three | votes-11, by a proof that was read twice |
| A packet whose ACK waits for a room's log counts as lost, so P1's deadline does not hold meanwhile. | Only for a stop or a close | admitted-2 |
| An emptied room shows `Start::Oldest` nothing, and a closed one replays no earlier position to a new member. | History stayed. | backend-8. The testers' soak fails on this. |
| A seat whose player has gone can be forgotten early while memory is short. | 10 minutes | peaks-2 |
| A refused message counts as at least 2 KiB. | Its length | gates-6 |
| A vote's hand-over is given up after two minutes, and a stop can wait 31 s or need a second signal. | 20 s more on slow disks | rollouts-5, logs-1 |
| A cluster is upgraded by stopping every gateway. Some restores, and a lone voter's new address, need `recover`. | Neither was said. | backend-1, admitted-6, K16 |

The second that rooms may wait after a death is still promised. It is [missed among four and six gateways](first-fixes-at-full-size.md), and is a known issue.
