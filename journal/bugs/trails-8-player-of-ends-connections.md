# trails-8: `player_of` in a take-over's freeze ended the connection

**Found by** a model that followed up other testers' leads.

**How it showed.** A server that asked every 5 ms lost 48 connections in 50 take-overs.

**Cause.** The question was a message, and a message cannot pass to a successor.

**Fix.** That of [backend-10](backend-10-player-of-forgets.md), which sends nothing to the worker. Its test shows that the answer needs no handler.
