# H4b. Jobs with `--compile-cache` starved a queued reader
Status: fixed

**How it showed.** Short jobs on one version overlapped, each waiting 2 s for a late cache. A reader of another got in after over 200 s instead of 32, and `--no-wait` jobs waited 10 s.
**Found by** a tester of the clients, on real processes.
**Cause.** `run` asks for its versions again just before it starts. A drain held that request back while its first leases kept the drain from working.
**Fix.** It asks without waiting. If that is refused, it lets go of its leases and then queues, or with `--no-wait` exits with 75.
**Test.** `python/tests/test_drains.py`.
**Cost.** Such a job may have to load its version again.
