# W5a. `run --compile-cache` could pass `--timeout` by 10 s
Status: fixed

**How it showed.** The agent fell silent once the model and its compile cache were leased. `run` waited 5 s for each of W5's two last looks.

**Cause.** Each had an allowance of its own.

**Fix.** They share 4 s beyond `--timeout`. The cache's look takes what is left of `--compile-cache-wait`, or 2 s if that is more.

**Test.** `crates/cli/tests/cluster/local/hand_over.rs::those_looks_share_one_allowance_beyond_the_timeout`, which fails without the fix.

**Cost.** None.

**Review.** Froze the agent at six moments of a start with a compile cache and `--timeout 2`. The longest took 6.07 s, which is the timeout and its 4 s.
