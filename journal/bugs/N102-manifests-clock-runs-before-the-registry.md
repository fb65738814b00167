# N102. Blank agents all read the manifest when the registry is 5 s late
Status: fixed

**Found by** a start of 2,400 agents whose etcd was silent for a while, and traced by a separate reading.

**Cause.** A loader asks storage for the manifest unbidden after 5 s. That clock ran before the registry had answered, when no leader could have named a peer, and when the agent could not know that its fleet was large enough to stagger such reads.

**Fix.** The clock is held until there is a list of peers. The registry is waited for 30 s at most, and no chunk could be read before that either.

**Test.** `arrivals::blank_agents_whose_registry_is_late_read_no_more_manifests`, in the simulator. Without the fix all 24 agents read it, where 6 do with a prompt registry.

**Cost.** While the registry is down, a blank agent refuses an unpublished version after 30 s, and not 5.

**What remains.** Reads are staggered only from 17 domains on, so a single large domain whose leader is late still reads many manifests.
