# seats-9: a return to a lone gateway ended its rooms as broken

**Found by** a model that tested sessions in Rust.

**How it showed.** Players went to a standby gateway and came back. Their rooms ended as `Broken`.

**Cause.** The phone remembers only its last seat, so it took the old one for new and expected a count of 0.

**Fix.** Another seat's count is taken as decided.

**Test.** The shared case "a seat that it returns to keeps its count". TypeScript was seen to fail it before.
