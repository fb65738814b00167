# H35a. Under the systemd unit, a disk tier in any other folder was read-only
Status: fixed

**How it showed.** The first run under a real systemd. With `disk-dir = "/mnt/nvme"` in `agent.toml`, which the documents say to edit, the agent turned its
disk tier off, and `doctor` said "mend the disk".

**Cause.** `ProtectSystem=strict` leaves only the unit's own folders writable.

**Fix.** `ProtectSystem=full`. The same setting then worked under systemd.

**Test.** `python/tests/test_systemd.py::test_the_unit_lets_the_agent_write_to_a_disk_tier_that_is_mounted_elsewhere`, which fails without the fix. It only reads the unit.

**Cost.** The agent, which has a user of its own and no capabilities, may write wherever that user may outside `/usr`, `/boot`, `/etc` and `/home`. Give it
a store that it can only read.

**Review.** A separate review imitated the unit's mounts, user and capabilities, without systemd. A prefetch to disk worked under `/mnt`, `/srv` and `/opt`, and failed
under `/home`.
