# Reordered packets were dropped while others waited for a stop (seeds-3)

**Found by** the simulator (seed 5018216, `P3 decrypt`), and traced by a model.

**Cause.** A receiver keeps 32 packets whose ACK waits for a stop. It forgot the first that had come, and took every lower number for a duplicate. Two workers had read one
flight, so some of those numbers were yet to come. They were dropped, with any other stream's bytes in them, and had to be sent again.

**Fix.** It keeps 64, and forgets the lowest. A packet is then dropped only once more than 60 have passed it, as P3 says.

**Rejected.** A set of the forgotten numbers, which the take-over's record has no place for.

**Test.** `a_late_packet_is_no_duplicate_unless_more_than_sixty_have_passed_it` in `recovery/withheld.rs` failed before.

**Cost.** Up to 32 more small records while a stop waits.
