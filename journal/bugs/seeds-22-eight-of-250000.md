# Eight of 250,000 fresh plain seeds fail

**Found by** a sweep from 179952910000000, which a model ran. **They are open, and untraced**, so each may be the product's fault or the checker's. The first seven fail in the same way on 7b5fbde3. The last was not tried there.

| Rule | Seeds, by their last six digits |
|---|---|
| `P1 given up` | 036260, 236705 |
| `P5 leak` | 029626, 118810, 143584, 225451 |
| `P5 waste` | 020624 |
| `P5 livelock` | 218140 |

**Tests.** The last three in the simulator's `tests/seeds.rs` are expected to fail. The livelock has none, since it runs for 5 million events.
