# W4a. The live-swap example took a shard that was cut short
Status: fixed

**How it showed.** A shard lacked its last two bytes, as when it is published too soon. A stand-in for the engine was told to reload it. A real one would fail after the shards before it.

**Cause.** [W4](W4-live-swap-mixes-versions.md) compared only the headers.

**Fix.** Each shard must be as long as its header says.

**Test.** `python/tests/test_live_swap.py::test_only_the_weights_may_differ[cut short]` and `[no header]`, which fail without the fix.

**Cost.** None.

**Review.** Found and fixed in the review of W4. A separate review tried shards cut at eight places, a longer one, zeros, a pointer file and a broken header, and none reached the engine.
Padded and reordered headers did, as they should. So did a whole header whose tensors overlap, which is left to the engine to refuse.
