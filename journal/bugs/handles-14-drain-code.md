# A drain's code did not reach a client in mid-handshake (handles-14)

**Found by** a model that tested the async handles.

**How it showed.** After `drain_with_code(.., 42)`, a client whose handshake was under way heard code 0.

**Cause.** A stopped listener aborts such a connection itself, since nobody can accept it, and knew nothing of the drain.

**Fix.** The endpoint notes the drain's code before it stops accepting, and the listener uses that.

**Test.** `moorline/tests/handles/drain_codes.rs`. **Cost.** None.
