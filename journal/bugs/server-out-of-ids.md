# Quick changes of address left the server without IDs

**How it showed.** A client that rebound several times within a few round trips, under loss, stalled until its idle timeout. We had blamed the client's own IDs.

**Cause.** The trace of seed 0 showed the client's packets arriving from a live address, and a server with no ID to answer there. Two faults kept the cure from it:

- An unanswered validation was to replace the client's IDs, but asked whether the route differed from the last. After a change of socket it is the same.
- A reissue waited for the last one's retirements, which the server could not send.

**Fix.** Any unanswered validation replaces them, without waiting, while at most 24 are unretired. Such a stall now lasts for one validation, about 3 s.
`so_it_does_however_soon_one_change_of_address_follows_another` failed at its first seed, and passes all 200.

**NO_VIABLE_PATH in place of a timeout.** A client that is out of IDs itself was ended at its next change of network, late in a silence, even if its gateway was dead. With no further change it was never told.
It now goes on sending reachability probes from the new address. It ends with NO_VIABLE_PATH only if those are answered while the old address stays silent, and otherwise times out.

I first ended it after 3 s of such answers. That came just before the rescue above, and a sibling answers for a gateway that is only paused. So it waits for half of the idle timeout, as before.

**What is left.** A client that has really spent all its IDs on dead addresses can go on only by using one twice, which RFC 9000 9.5 forbids.
`a_phone_survives_any_run_of_networks_that_go_before_their_first_answer` is still expected to fail.
