# L10a. With `--registry-dir`, two rollouts that started at once both stood
Status: fixed

**How it showed.** Two starts, each of which should replace the other, were both confirmed, and both stayed. Nodes would stage both versions.
**Cause.** Each listed the rollouts before the other had written. In etcd they [take turns](L10-cancelled-rollout-returns.md).
**Fix.** They take turns here too, by a lock on the directory.
**Test.** `crates/registry/tests/registry/both.rs::of_rollouts_that_replace_each_other_at_once_in_a_directory_one_stands`, which fails without the fix.
**Cost.** An agent that is frozen in its turn delays another's start by 15 s. That one then goes ahead, and both may stand.

**Review.** Found and fixed in review; nobody else has read the fix.
