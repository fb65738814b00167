# H4b. Jobs with `--compile-cache` starved a queued reader
Status: fixed

**How it showed.** Short jobs on one version overlapped, each waiting 2 s for a late cache. A reader of another got in after over 200 s instead of 32, and `--no-wait` jobs waited 10 s.
**Found by** a separate review of the clients, on real processes.
**Cause.** `run` asks for its versions again just before it starts. A drain held that request back while its first leases kept the drain from working.
**Fix.** The request says `has_lease`, and no drain holds such a one back. The first fix, which the review below is of, let go of the leases instead.
**Test.** `python/tests/test_drains.py`.
**Cost.** A new field in the socket's `load`, which earlier agents ignore.
**Review,** by a separate review. The queued reader got in after 31 s, as without a cache. But a server that was granted its version before a drain, and waited for a late cache, gave the version up and was still waiting behind the other server after 70 s; without `--compile-cache` it started at once, and before the fix after 18 s.
With `has_lease` that server starts after its 10 s, and the test demands that no job which was admitted is refused.
**Review,** by a separate review. After the second fix, the separate review's script passes: the server starts after its 10 s. By reading, the agent takes `has_lease` on trust.
