# H21b. Passing a stuck load worked one way only, gave needless refusals, and evaded drains
Status: fixed

**How it showed.** Three ways, each in a test. A reader that fitted in the accelerator got 75 behind a `--tier ram` load. So did one that fitted
in RAM, if another was about to pass. And a reader of two versions passed during a drain, and leased the one that the stuck load waited for, so
a stream of those could starve it.
**Cause.** [H21a](H21a-accel-waiter-holds-up-ram.md) knew one direction, took any load ahead for a stuck one, and did not ask about drains.
**Fix.** A reader may pass into whichever memory tier the stuck ones cannot use. It waits for those who are about to enter, and obeys drains.
**Test.** The last three in `crates/cache/src/tests/passing.rs`, which fail without the fix.
**Cost.** One that passes into the accelerator may demote a version to RAM, where the stuck load can evict it.

**Review.** Found and fixed in review. On a real agent, four readers with `--no-wait` passed a stuck `--tier accel` load at once, which later got in. Three streams of readers with two versions each overlapped their leases: the stuck load got in after 32 s, and all 53 readers were served.
