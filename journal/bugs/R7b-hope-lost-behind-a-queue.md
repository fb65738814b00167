# R7b. A load lost hope in an upstream whose line was only waiting in a queue
Status: fixed

**How it showed.** In `tenth` 8077, behind a slow uplink, with nothing failed.
**Cause.** An upstream whose own line was late or closed gave no hope, though it was heard on others. So the backstop's clock ran at full speed.
**Fix.** While chunks from other domains take seconds, such an upstream still gives hope, until it is silent on all lines (`transfer/upstream.rs`).
**Test.** `transfer/downloader.rs::behind_a_slow_uplink_an_upstream_that_is_heard_elsewhere_is_still_hoped_for`, which fails without the fix.
**Cost.** Behind a slow uplink, an upstream that is heard but never delivers is waited for ten times as long.

**Review.** The fix had no file, and no test failed without it. With it taken out, that seed and the first 1,000 of `tenth` now play just the same, so the test above was added.
It does not cover an upstream that is replaced before it can answer, which is open under [R7](R7-silence-by-line.md).
