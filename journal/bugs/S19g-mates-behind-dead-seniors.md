# S19g. Behind 1,024 dead seniors, an idle agent does not join a younger one's load
Status: open

**How it showed.** A domain had 1,100 members with closed ports, and then four real agents. A load on any but the oldest of those took 16 s where it had taken 0.5, in 8 of 8 trials.
Beside an older mate that held the version, 4 of 4 read a second copy from storage. With 1,000 dead seniors, or loads on all four at once, one copy was read.
**Found by.** A tester of [S19a](S19a-made-up-members.md), on real processes. It is a regression of that fix's second part, which stays because the freeze that it mends is worse.
**Cause.** `seniors` in `crates/chain/src/talk/follower.rs` keeps the 1,024 oldest, so the junior never calls the live senior, and plans for itself.
`handle_summon` looks the junior up in the same short list, so the senior hangs up on its summons. By reading, the same holds for seats.
**Fix.** None has been tried. Left to try: `handle_summon` looks in the whole list, and the election considers whoever has summoned it, in order of seniority.
Or drop the cap, and have the election find a knock by its line, as the roll call does.
**Test.** `crates/chain/src/talk/follower.rs::mates_find_each_other_behind_over_a_thousand_who_are_gone`, which is expected to fail.
**Cost.** None.
