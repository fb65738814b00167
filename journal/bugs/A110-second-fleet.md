# A110. `gc` freed what another fleet served from the same directory
Status: fixed

**Found by** a separate test of 0.4.0.

**How it showed.** Two fleets shared a store, and `gc` beside one deleted an upload that the other had leased and pinned.

**Cause.** `gc` can ask only its own fleet, and agents do not write to the store.

**Fix.** An agent that uses a retired version holds a read lock on its record, and `gc` restores such a version.

**Test.** `a_retired_version_that_another_fleet_serves_is_restored`. It has not been run on NFS.

**Cost.** In a directory, an agent reads the record of each version in use about 30 times in its first 40 minutes, and then every ten. A lock keeps the mount busy. [A112](A112-use-that-leaves-no-trace.md) remains.
