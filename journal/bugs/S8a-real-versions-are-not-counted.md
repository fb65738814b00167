# S8a. What connections said of a real version counted against no allowance
Status: fixed

**How it showed.** 1,000 connections each claimed every other chunk of 160,000, and the planner kept them all, in about 100 MB. An address may have 8,192.
A set that was kept as runs could take 16 times as much, and lists of addresses 68 kB a connection, for any version.
**Cause.** Claims were counted only where no manifest agreed with them, and only by the version's size.
**Fix.** A set never takes more than a bitmap of its version. What each connection's sets and lists can take is counted, and an address may have 256 MiB.
A planner remembers a follower who hangs up, so the count lasts 10 s longer.
**Test.** `crates/cli/tests/cluster/greedy_peer/kept.rs::the_lists_of_many_followers_count_against_their_address`, `crates/relay`
`floods::what_a_peer_says_of_a_real_version_counts_against_it_even_after_it_has_hung_up` and `crates/model` `a_ragged_set_takes_no_more_than_a_bitmap`,
which fail without the fix. The earlier test wanted 420 followers refused that take 1 kB each; `an_honest_fleet_at_one_address_is_kept` now wants them kept.
**Cost.** An honest follower of a version of 640 GB counts for 25 to 75 kB, by estimate, so a planner takes 3,500 or more at one address.
**Review.** What a planner keeps after followers have gone was still uncounted: [S8b](S8b-planner-keeps-what-the-gone-had.md). The old test's followers were harmless, so it was right to replace it.
The new ones did not check that all were kept *at once*, and now do.
