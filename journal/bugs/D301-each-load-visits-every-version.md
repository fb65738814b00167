# D301. Each load looked into the leases of every cached version
Status: fixed

**Found by** a separate test of one node at its limits, by a model. 0.4.0 has it too.

**How it showed.** A cold load of 100 bytes cost the agent 19, 59, 152 and 266 ms of CPU beside 20, 200, 400 and 800 idle versions, in a tier that was nearly empty.

**Cause.** Each poll ranked every copy as a victim, and read its folder of leases to do so. Each refresh of the ledger looked whether every copy had been deleted, and each new path searched the folders of all names.

**Fix.** Three changes.

- A lease ends unheard, but begins only by the agent's offer or by an inheritance. So a folder that was found idle is not read again until one of those. A victim's is always read.
- A load whose turn it is, and whose versions are new and fit the free room of its best tier, plans with no victims. It, and a reader of what is whole, looks for deletions only in its own versions.
- The folders of names are searched only for a version that has several names.

**Test.** `test_a_load_looks_into_no_idle_versions_leases`.

**What is left** is [R16a](R16a-hundreds-of-versions-at-once.md).
