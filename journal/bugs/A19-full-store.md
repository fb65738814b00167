# A19. `gc` freed nothing once the store was full
Status: fixed

**Found by** a separate test of upgrades and operators' tools, by a model.

**How it showed.** It failed with ENOSPC, though versions were due.

**Cause.** It must post a sweep first.

**Fix.** Where that finds no room, it posts an empty one, which names every path.

**Test.** `a_full_store_is_cleared`.

**Cost.** All publishers wait for that run. A file system with no room even for an empty file, or for the folder of sweeps, still fails it.

**What it left.** `gc` then fails and frees nothing, as promise 106 asks.
