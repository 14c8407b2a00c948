# The simulated phones could not hear the answer to their close

**Fixed.** Once a client repeated its close until it was answered, the fleet lab's `kill` counted 13 stateless resets on gateways that had lost nobody.

**A wrong guess.** We took them for closes before the handshake's confirmation, which no server answers. Not repeating those changed nothing.

**Cause.** `moorline phones` gives an address back as its connection ends, and dropped whatever came to a free address. So each close was repeated for 10 s, and drew resets that were dropped too.
An address now hears until it is leased again, unless its phone left it by changing network.
