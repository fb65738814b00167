# L10a. With `--registry-dir`, two rollouts that started at once both stood
Status: fixed

**How it showed.** Two starts, each of which should replace the other, were both confirmed, and both stayed. Nodes would stage both versions.
**Cause.** Each listed the rollouts before the other had written. In etcd they [take turns](L10-cancelled-rollout-returns.md).
**Fix.** They take turns here too, by a lock on a private file, `turn`. A first fix went ahead after 15 s, so both still stood if an agent froze in its turn.
**Test.** `crates/registry/tests/registry/both.rs::of_rollouts_that_replace_each_other_at_once_in_a_directory_one_stands`, which fails without the fix, and
`of_two_rollouts_in_a_directory_one_stands_though_an_agent_freezes_in_its_turn`, which fails with the first.
**Cost.** While an agent is frozen in its turn, which lasts a few syncs, each other start fails after 15 s and says why. Loads and `--cancel` take no turn.

**Review.** A separate review had three agents start at once, 15 times, and one stood each time. With one frozen in its write, two stood, so that person made the present fix.
The other start was then refused, and worked once the frozen agent had been thawed or killed.
A third held the turn for 20 s, cancelled meanwhile, killed a waiting agent and a waiting client, and made `turn` a folder. Every exit code was true, and one rollout stood.
The second test fails if a start goes ahead without the lock. A sound and a spoilt version at once gave [L10b](L10b-spoilt-rival-started-at-once.md).
