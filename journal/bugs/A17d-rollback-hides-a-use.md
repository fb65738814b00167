# A17d. `gc` lost the uses that were made during a rollback
Status: fixed

**Found by** a separate test of the operators' tools, by a model.

**How it showed.** A node went back to 55530738, loaded a retired version, ran 130 other jobs, and was upgraded again. `gc` then deleted that checkpoint.

**Cause.** The agent trusted a `uses.json` that another build had run past.

**Fix.** A load in `loads.json` that `uses.json` lacks shows that. The agent then vouches for nothing before its own start. A build that recorded no load is [A17e](A17e-gap-in-the-record-of-uses.md).

**Closed by design.** [An older agent now refuses these tiers](../no-downgrades.md), so that fix and its test have gone.

**Cost.** After such a second upgrade, `gc` keeps every version for one more grace.
