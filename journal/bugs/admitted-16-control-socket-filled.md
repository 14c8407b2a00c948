# admitted-16 (K128): one repeated datagram unseated the leader

**Found by** a model that played known issues on the real programs.

**How it showed.** A stale seed's address was greeted, and sent that datagram to the leader a million times a second. The control socket overflowed, and the leader was called silent.

**Cause.** The socket's filter knew only a fixed tag.

**Fix.** The filter knows the members' IPs too, and those from which a gateway has asked a fresh question, since a NAT may change them. Once other addresses send over 500 datagrams in 100 ms, the kernel lets in only a sample of theirs, which shrinks by eights until that holds, and grows again after the flood. A second port would need a second rule in every firewall.

**Test.** `a_flood_with_our_tag_leaves_room_for_members_and_its_end_opens_the_socket_again`. In four runs of the tester's script nothing overflowed and nobody was called silent. One still failed for an election, at a load average of 54 on 8 cores, where the sender reached only 270,000 to 480,000 a second. A later run passed at the full million.

**Still so.** A sender that can forge a member's address is let in. Portable and supplied sockets have no filter.

**Cost.** During a flood, new gateways and commands from other hosts rarely get through.
