# A drain's close can overtake the confirmation of the last stream

**Found** on real processes. A phone finished its last stream in a drain, the server read all of it, and the phone got the connection's error in place of `Ok`.
Nothing is lost, but the phone would send it again. A drain closes as soon as that FIN is read, so the ACK beside the close is the phone's only chance. That failed in two ways.

**From a new address: fixed.** Until the address is validated, the amplification limit leaves room for a bare close and no ACK. With a NAT that changed its port every
300 ms, 27 of 600 connections met it, ours and quinn's. A drain's flush now also waits until the limit has room for both, and 0 of 600 did. A phone that vanishes just then costs the
time of one path validation. The application's own `close` is unchanged, since it can choose its moment.

*Wrong guess:* the first script moved the phone with `rebind`, and passed. That sends a full-size challenge, which pays for everything. Only a NAT's silent change shows it:
`the_last_fin_is_confirmed_although_it_comes_from_a_new_address`, which failed before.

**Behind reordering: fixed in our client.** The server reports a gap, the phone takes that packet for lost, and then it arrives after all. The ACK beside the close names a packet that the phone has
forgotten, and its repeat comes too late. It was seen once in some 2,600 drained connections, a quarter of them on paths that reorder.
[The fix and its options](late-packet-before-a-close.md) have their own file.
