# D16a. A stalled rollout keeps an older one out
Status: open

**Found by** a test of what the fix of D16 left, by a model.

**How it showed.** A tier had room for one version. A newer rollout evicted the older, and storage never answered for its weights.
After 60 s the older one was not back, so the node had neither.

**Cause.** The newest rollout wins the room (promise 152), and a stall does not end it. The manual says so.

**Tried.** Nothing. A rollout might give its room up after a time with no headway, but that promise would need an exception.

**Test.** `test_a_stalled_rollout_lets_an_older_one_in`, which is expected to fail. It waits for 20 s.
