# seats-7, sdks-1: `close` was `Ok` although messages were never sent

**Found by** a model that tested sessions in Rust, and another that tested the clients in Chromium and C.

**How it showed.** Three messages were accepted, and the room then ended by a denial or a second device. `close` was `Ok`.

**Cause.** Only the session's own end added up what a room had given up.

**Fix.** The member keeps that count, and the session adds it when it forgets the room.

**Test.** The shared cases' `unsent`, which TypeScript was seen to fail before. The simulator's checker had demanded a count of 0. It now demands the messages that a kick or a replacement gave up, and 0 otherwise.

**Cost.** A close after a kick can now be an error.
