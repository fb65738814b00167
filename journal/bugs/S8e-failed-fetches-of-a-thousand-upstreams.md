# S8e. A thousand failing upstreams took an agent's memory and its thread
Status: fixed

**How it showed.** A member planned a load of 12 MB, and named 1,000 of its own addresses, which offered everything and trickled. In 48 s the agent took 870 MB, and a cached load then took 14 s.
**Cause.** Each failed fetch had every upstream's offers reviewed, and left a batch at each. [S8c](S8c-what-a-load-keeps.md) counted a batch's chunks, but it kept the room of the set that it was cut from.
**Fix.** A failed fetch offers only its own chunk again, in at most 65 batches. Other batches are copied to size. The same attack stays under 65 MB, and the cached load takes 20 ms.
**Test.** `crates/chain/src/transfer/downloader.rs::a_failed_fetch_leaves_little_behind_at_each_upstream`, which fails without the fix. No test covers the copying.
**Cost.** Beyond 64, chunks that have failed are fetched by number.
**Review.** The test fails without the fix. After 20,000 failed fetches among 200 upstreams, with reviews in between, an upstream had 104 batches at most. The attack itself was not run again.
