# T12h. A store that was unmounted before the agent had read it failed its loads
Status: fixed

**Found by** a separate test of the core, by a model.

**How it showed.** `--store` was mounted when the agent started, and the agent then served only its cache. With the mount away, `run` and `prefetch` exited with 1 within 4 s, against promise 17.

**Cause.** [T12f](T12f-unmounted-store-fails-loads.md) took an empty directory for an outage only after a good read.

**Fix.** The agent also looks for `.chainload/` as it starts. A store that is mounted later, and goes again before any read, looks like [T12g](T12g-never-mounted-store-fails-loads.md)'s, and fails alike.

**Test.** `test_so_is_one_that_is_unmounted_before_the_agent_has_read_it`.

**Cost.** A store that hangs delays the agent's start by a quarter of a second, and costs it a thread.
