# A witness that joined too late

`a_member_that_gets_code_3_with_more_than_its_share_unread_is_still_heard` hung once in the checks. It paused two gateways of three, had a phone on the third say 80 messages, and then swapped the pauses so that a witness could join before the messages arrived.

But a window of them already lay in the paused gateways' sockets, and the new leader could order those ahead of the join. With 24 copies of the test at once, 11 of 48 witnesses heard only 68 to 73 messages. That is right for a member that joins late, and looks like a loss.
An earlier failure of this test, in another place, was put down to a tool that resumed stopped processes, and not looked into.

The witness now joins before anything is paused. Our first version also dropped the second pause, and a second reader refused it: that pause has the gateway voted out, which is where a loss would be.
With both pauses, 96 of 96 witnesses heard all 80.

Another model then read the final test beside the old, and found it as strict. It has the same messages, pauses and assertions, and 15 of the 80 are past the member's share, so only the speaker's gateway can have kept them.
The witness must now outlast a pause too. It no longer joins while a gateway is out, which was only a means. The old bug was not planted again to see it fail.
