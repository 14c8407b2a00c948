# guards-1: empty fragments passed the ferry's rate

**Found by** a model that tested the product's guards and limits.

**How it showed.** 400 tunnels from one address held another phone's echo for 5 to 6 s. A second tester found it too, as specs-5.

**Cause.** Only whole messages were charged, and the WebSocket loops over fragments inside.

**Fix.** The socket beneath TLS counts its bytes. Each message explains its own length and 256 bytes of framing. Past 32 KiB of read-ahead, the others cost what they would as empty messages.
That covers empty TLS records too. Charging all bytes at a full datagram's price would have left each tunnel 7 MB/s of fragments. Ending the tunnel would have cut off a proxy that pads.

A phone has the same loop, but only a ferry with the server's certificate can feed it. That is unchanged.

**Test.** `empty_fragments_count_against_a_tunnels_rate`. It failed without the fix, and both testers' scripts now pass.

**Cost.** An uncontended lock for each read and each message. Not timed.
