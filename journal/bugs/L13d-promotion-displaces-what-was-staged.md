# L13d. Moving a cached version up to the accelerator deletes a staged disk copy
Status: fixed

**How it showed.** The disk had room for one version, and a prefetch had staged it. A reader of another, which was whole in RAM, had that promoted. The staged copy was evicted.

**Cause.** [L13b](L13b-restart-displaces-disk-copies.md) let any version that is being loaded displace others, and a promotion is a load.

**Fix.** Only a version that is nowhere whole in memory does.

**Test.** `crates/cli/tests/cluster/local/disks/staged.rs::a_promotion_does_not_displace_what_was_staged`, which fails without the fix.

**Cost.** None.

**Review.** On a real agent, a promotion, an early reader and a prefetch into the accelerator left the staged copy. Mending did not: [L13e](L13e-mending-displaces-what-was-staged.md).
