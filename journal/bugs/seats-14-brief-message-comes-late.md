# seats-14: a brief message was heard 5 s late

**Found by** a model that tested sessions in Rust.

**How it showed.** A position of 200 ms was followed by an emote of 30 s, in a tunnel.

**Cause.** A silent stream was given up only after the lifetime of the last brief message.

**Fix.** It is also given up when any undecided message on it expires.

**Test.** A shared case, and `a_brief_message_is_not_heard_after_a_tunnel_although_a_longer_lived_one_follows_it` in the simulator. Both clients were seen to fail before.

**Cost.** A short silence costs a resume more often, since confirmations are lazy.
