# An upgrade put everybody out if one list named the machines by other addresses

**Found by** a model that tested [the fix for replaced judges](known-7-replaced-judge.md), which caused it.

**How it showed.** One of three dual-stack gateways listed all by IPv6. When the last 0.2.0 had gone, all went out, and the mended list was refused.

**Cause.** Each gateway gave 0.2.0's judges the addresses on its own list, and the benches merged. So one list bound everybody to judges that never existed.

**Fix.** 0.2.0's judges count at any address. A census gives them addresses once [most of them](benches-5-upgrade-with-one-down.md) are upgraded and have the same list, and nothing is pending meanwhile. `cluster_lists_differ` shows a gateway that lists itself elsewhere.

**Test.** `gateways_whose_lists_name_other_addresses_take_the_same_judges_from_the_last_release`, and the tester's script.

**Cost.** Such lists still hold up a first start or a change, until they are made alike. If no list is that of most judges, a replaced judge is not told from its predecessor.
