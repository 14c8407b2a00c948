# A narrow path that only ACKs crossed was kept for two idle timeouts

**Seen.** Seed 179944740406242 seemed never to end. After 739 s it failed `P5 livelock`. Its idle timeout is a day, and one path had narrowed below 1,200 bytes.

**Cause.** Such a path is given up after twice the idle timeout, or after 60 s once 200 ACKs have ruled out an outage. Only ACKs of
ack-eliciting packets counted. This client's probes were all full of its upload, so none arrived. Its small ACKs did, and the server acknowledged them.
Each such ACK declared the flight lost and ended the backoff, so the client sent about 20 full datagrams a second, and would have for two days.
With the default timeout of 30 s, both waits are the same.

**Fix.** An ACK that is new counts, even if it covers only packets of ACKs.

**Test.** `a_path_that_carries_only_acks_is_given_up_long_before_an_idle_timeout_of_a_day` failed before. The seed now takes 0.1 s.

**A wrong lead.** The profile's `extract_if`, at 75%, was the checker's and hid the bug. It is how `BTreeMap::retain` is written. At each ACK, `P5 waste`'s
account walked every packet that a probe had given up. It now goes by the ACK's ranges.
