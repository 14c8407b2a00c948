# K28: under overload, a phone whose port kept changing got nothing

**Found by.** Known from the audit. A model that checked a record of requests repeated it.

**How it showed.** Beside loud rooms, phones whose NAT changed their port every second waited up to 10 s. In a scripted test at 4
and 4.8 times a worker's capacity they waited 3.8 and 9.3 s, against 1.1 and 1.6 s with a steady port.

**Cause.** A new address takes one turn to challenge and another to validate, and until then next to nothing may be sent to it.
With rounds of a second, the phone had always left by the second turn.

**Fix.** While its queue is over 250 ms long, a datagram from a new address gets its connection the next turn, and another when
the answer is due. Its older datagrams are dropped, so that the turn reaches the new one. One phone gets that twice a second at
most, and a worker gives it 200 times a second. The same test now waits 1.6 and 3.2 s.

**Rejected, and wrong guesses.** A place in the rising queue gave 3.0 and 10.4 s, since at such a load all three queues are a
second long. Keeping the older datagrams gave 2.1 and 3.0 s, but up to 4.2 s at other periods.

**Test.** `a_heavy_phone_whose_port_changes_every_second_keeps_moving` in `moorline-core/tests/load/stalls.rs`.

**Cost.** Light flows can wait for 400 more turns a second. Whoever can copy a phone's datagram from another address can have its
waiting ones dropped twice a second, on a worker that is that far behind. 16 bytes a connection. Not measured on the hot path.

**Still open.** The finder's script, with 12,000 phones on a host that builds kept busy, still fails. Its longest waits were 36.6,
6.9 and 10.2 s in three runs, against 10.1 s in one run of ddf82da. In the third, 4 of 30,652 waits passed 3 s, and no phone that
had been hurried went 2.5 s without a turn. Those waits are not traced. The script's 3.2 s at 4.8 times capacity does not repeat at 5.6, so only the finder's script shows it reliably.

**With [paced turns](K24-K26-K27-stalls-past-capacity.md)** the script waits 1.3 s at 4 and 4.8 times capacity, and the test now has the second. At 5.6 and 6.4 times
it waits 1.3 to 3.0 s. `hopping` showed 6.6 s just before that change, and 2.9 s in one run after it. One run does not close it.
A later run, at a load average of 180 on 20 CPUs, showed 5.3 s.
