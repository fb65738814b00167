# B151. `run hf://` ignored the hub client's conventions
Status: fixed

**How it showed.** Found by a separate test of 0.4.0. It took `$SCRATCH` in a path literally, asked the hub under `HF_HUB_OFFLINE`, downloaded a name again in other letters, and named no remedy for a full home.

**Cause.** We had copied only some of the client's rules.

**Fix.** Paths are expanded. Offline, `run` downloads nothing, and a job's agent may not read at the hub. A store in a directory is searched for the name in other letters. A failed download names its folder and `XDG_CACHE_HOME`. [The design](../own-agents.md) says why it neither reads the user's cache nor downloads into `HF_HOME`.

**Test.** `python/tests/sources/test_hub_conventions.py`.

**Cost.** A first run under `HF_HUB_OFFLINE`, which used to download, exits with 66.
