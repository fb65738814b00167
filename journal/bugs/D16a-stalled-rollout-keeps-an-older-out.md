# D16a. A stalled rollout keeps an older one out
Status: open

**Found by** a test of what the fix of D16 left, by a model.

**How it showed.** A tier had room for one version. A newer rollout evicted the older, and storage never answered for its weights.
After 60 s the older one was not back, so the node had neither.

**Cause.** The newest rollout wins the room (promise 152), and a stall does not end it. The manual says so.

**No fix is possible** within that promise, which says that the older rollout fails, and is staged only if the newer one ends. Take two stores that have both been silent for any chosen time. One answers a second later, and one never does.
With the first, an older rollout that took the room has evicted the newer one's chunks, against the promise. Only with the second was that right, and the node cannot tell them apart.
The stall ends with the rollout's lifetime, or with `prefetch --cancel`, and the older one is then staged.

**Test.** `test_a_stalled_rollout_lets_an_older_one_in`, which is expected to fail. It waits for 20 s.
