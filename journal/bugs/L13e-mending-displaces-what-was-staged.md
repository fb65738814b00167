# L13e. Mending a served version deleted a staged disk copy
Status: fixed

**How it showed.** The disk had room for one version, and a prefetch had staged it. Another, which was being served, lost a file in memory. The staged copy was evicted as that was mended.

**Cause.** [L13d](L13d-promotion-displaces-what-was-staged.md) let any version that is nowhere whole in memory displace others.

**Fix.** One that has a reader already displaces only what is spare.

**Test.** `crates/cli/tests/cluster/local/disks/staged.rs::nor_does_mending_a_version_that_is_served`, which fails without the fix.

**Cost.** An early load that the next agent takes up displaces nothing staged either, so it may stay off the disk for that day.

**Review.** Its author had one copy, and then two, mended beside a staged one on a real agent, and that stayed. Another person saw the test fail with the fix taken out.
The staged copy also stayed when the mending was for a second reader, an early one, one in the accelerator, or an early lease after a kill. A new version, early or not, still displaced it.
