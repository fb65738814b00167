# D508. Manifests and streams are not counted against the agent's memory limit
Status: open

**Found by** a review of the manual, which had it as a limit by design.

**How it shows.** Under a limit of 200 MB, eight queued loads whose manifests unpack to 32 MiB each take the agent past it. An ordinary manifest or stream takes 0.5 to 3 MB, so it takes hundreds of those.

**Cause.** Each has a bound of its own, such as [1 GiB for waiting loads' manifests](S13b-manifests-of-waiting-loads.md), and those do not shrink with [the limit](../memory-limits.md).

**Fix.** None was built. That allowance could follow the limit. But a manifest needs four times its size to be free, so a small agent would then never load a version that it loads today.

**Test.** `manifests::the_manifests_of_waiting_loads_keep_within_the_memory_limit` is expected to fail.
