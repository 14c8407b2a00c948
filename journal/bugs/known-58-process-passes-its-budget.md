# known-58: the process grows by more than its memory budget

**Found by** a model that measured overload. **It is open.**

**How it shows.** In the case `memory`, 5,000 phones of which a third never read grow a gateway by about 360 MiB, on a budget of 256.

**Cause.** Mostly the allocator's free space, and no buffer that the budget misses. We counted every allocation by its size, in a build of 846982ac with the `dev` profile, on a busy machine. Each figure is from one run.

| At the peak | MiB |
|---|---|
| Counted by the budget, which evicts at five eighths | 160 |
| All else that was allocated, such as 5,000 connections | 27 |
| Rounding up to the allocator's sizes | 16 |
| Free, and not given back | 158 |
| **Growth** | **361** |

Memory wanders between sizes. Blocks of 4 to 8 KiB took 167 MiB after 8 s, and 95 after 44. Meanwhile those of 16 to 32 KiB grew from nothing to 48 MiB, and those of 2 to 4 KiB to 31.
Evictions free scattered blocks, so probably few of the first size's pages became empty, and no other size could use them. Those three peaks and the rest come to about 290 MiB.

**What failed.**

| | Growth, MiB |
|---|---|
| As it is | 361 |
| Two workers, not the default number | 324 |
| `MIMALLOC_ALLOW_THP=1` | 310 |
| No huge pages, and `MIMALLOC_PURGE_DELAY=0` | 288 |

So no setting that we tried keeps it within the budget. Buffers made of blocks of one size would, probably. That is a new design of both ends of a stream, and was not built.
Evicting sooner would end streams for memory that is free.

**Test.** The case `memory`.

**Since then.** [Blocks of one size and eager purging](../places-and-backlogs.md#the-allocator) brought the growth to about 280 MiB. The case still shows it.
