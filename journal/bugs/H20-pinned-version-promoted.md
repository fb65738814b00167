# H20. A pinned version was promoted, and then blocked the accelerator
Status: fixed

**How it showed.** A version that was pinned in RAM moved up at its next `run`. The pin then held it there, and `run --tier accel` of another waited for ever.

**Found by** the first reviews, of fe1f93d.

**Cause.** `Item::may_rise` ignored the pin.

**Fix.** A pinned version does not rise, unless someone asks for `--tier accel`.

**Test.** `crates/cache/src/tests/places.rs::a_pinned_version_is_not_promoted`, which fails without the fix.

**Cost.** None.

**Review.** A version pinned in RAM left the accelerator free after a `run`, an early one, a restart and a `prefetch`.
