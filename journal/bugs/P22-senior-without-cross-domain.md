# P22. A senior with `--cross-domain false` kept the other domains from finding each other's copies
Status: fixed

**How it showed.** Of three racks, only the senior one had the flag off. The second held a version that storage had lost, and a load in the third exited with 65.
**Found by** a separate review of the fleet, on real processes.
**Cause.** Such an agent was told of no seats. The others still chose it to plan for the fleet, and its roll call summoned nobody.
**Fix.** It calls every seat for as long as it plans for another domain (`Directory::unsought_seats`).
**Test.** `crates/cli/tests/cluster/relay.rs::a_senior_without_relay_between_domains_lets_the_others_find_each_other`.
**Cost.** While some domains have the flag on, their loads can draw in those that have it off. That was already so if the senior had it on.
**Review,** by a separate review. With the flag off in the senior rack only, a third rack got a version that storage had lost from the second in 3 of 3 runs on real agents; the earlier build exited with 65 each time. In 20 runs of staggered and cancelled loads, with the flag off in one or two of three racks, every load that was not cancelled ended with the right bytes, and no rack read a chunk twice.
