# C27. The socket takes a mistyped target for the whole fleet
Status: fixed

**Found by** a separate test of the clients, by a model.

**How it showed.** `command_fleet` with `"targets":{"node":["b"]}` evicted on every node.

**Cause.** Unknown keys were ignored, and empty targets mean all.

**Fix.** An unknown key in a request's `targets` is a `bad_request`. A stored rollout's may still gain keys.

**Test.** `test_a_mistyped_target_is_not_the_whole_fleet` in `python/tests/test_raw_requests.py`.

**Cost.** None.
