# Connections moved to a gateway on another port, and long ones did not move

**Ports.** A target checked that it held a connection's address, but a route has no local port. The phone ignored the target's packets, and timed out.
Comparing the list's ports would have been shorter, but `moorline fleet` has a port for each gateway, behind a balancer that translates them. So each gateway
states the port that phones dial with its pass, and `--shared-port` overrides it. Test: `no_connection_moves_to_a_gateway_on_another_port`.

**Length.** A record was one of a link's messages, so a connection that held over 1 MiB was drained. A higher limit would only move that, and the reader would need a window as large.
A long record now goes in pieces of 64 KiB. Nothing else moves on that link meanwhile, so an evacuation sends those over 256 KiB only from its second round on.
A link that ends amid the pieces leaves the record undecided, and the recall refuses it. Test: `connections_of_many_megabytes_move_only_in_an_evacuation_even_if_a_link_ends_amid_one`.
