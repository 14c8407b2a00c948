# deploys-5 (c): `--max-connections` had to cover the peak of a process long gone

**Found.** By a model that tested deploys and the operator's tools. A limit of 100 was refused by a gateway that had never held over 5.

**Cause.** A connection keeps its slot, and the successor compared slots' numbers with its limit.

**Fix.** A successor can adopt any slot. The limit counts connections, at each round's end and for newcomers.

**Test.** `a_successors_limit_need_cover_only_the_connections_that_are_left`.

**Cost.** A successor's table of chunks has 16,384 entries, under 1 MB.
