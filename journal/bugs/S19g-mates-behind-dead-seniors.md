# S19g. Behind 1,024 dead seniors, an idle agent does not join a younger one's load
Status: partly fixed

**How it showed.** A domain had 1,100 members with closed ports, and then four real agents. A load on any but the oldest of those took 16 s where it had taken 0.5, in 8 of 8 trials.
Beside an older mate that held the version, 4 of 4 read a second copy from storage. With 1,000 dead seniors, or loads on all four at once, one copy was read.
**Found by.** A separate review of [S19a](S19a-made-up-members.md), on real processes. It is a regression of that fix's second part, which stays because the freeze that it mends is worse.
**Cause.** `seniors` in `crates/chain/src/talk/follower.rs` keeps the 1,024 oldest, so the junior never calls the live senior, and plans for itself.
`handle_summon` looks the junior up in the same short list, so the senior hangs up on its summons. By reading, the same holds for seats.
**Fix.** An agent that is not among the 1,024 oldest takes a junior's summons as a reason to plan, and so summons that junior in turn (`is_hidden`).
**Still open.** Seniors that are silent, and do not refuse, delay each cold load for as long as they are listed. Promise 5 demands 5 s of silence before any read, since one of them may hold the version.
Behind 1,000 the first read comes after 7 s, and behind 1,100 after 8.5. A mate that holds the version is found after 3.5 s. Seats that are hidden in this way were not tried.
Those 5 s cannot be saved. A dead senior, and a far one that holds the version and answers after 4.9 s, have until then sent the same: nothing. Promise 5 forbids a read in the second case.
**Test.** `crates/chain/tests/dead_seniors.rs::mates_find_each_other_behind_over_a_thousand_who_are_gone`, which fails without the fix. It plays two whole nodes, and replaces a test of two calls
that could pass only with the fixes first proposed. `silent_seniors_do_not_delay_a_cold_load` is expected to fail.
On real processes, the loads of 16 s now take under 2 s, and read one copy.
**Cost.** In such a domain, each older live agent calls every dead member too.
**Review,** by a separate review. Behind 1,100 dead seniors, loads on real agents that took 16 to 18 s took 2 to 5, no domain read a chunk twice, and the agents went idle afterwards. On both builds, another domain still reads a copy of its own if only the oldest live agent behind 1,000 dead ones holds the version. By reading, the new test is stricter than the one it replaced: it plays whole nodes, with refusing and with silent seniors, and checks the source of the first fetch and its time.
