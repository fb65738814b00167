# A name is verified once, before admission

**The problem.** A digest proves a version's bytes, but not its name. Only a read of storage tested the name, so a
load that was fed by the cache, a peer or another load started under any name
([B13b](bugs/B13b-wrong-name-with-no-store.md), [B13f](bugs/B13f-wrong-name-just-before-the-true-one.md)). Three partial checks and two kinds of retry had grown around that.

| option | verdict |
| --- | --- |
| Put the name in the manifest | Exact and offline, but it changes digests, and the same files could no longer have two names. |
| Refuse only on a clear "absent" | Leaves B13b as it is. |
| Every node reads the record | One more request for each node and version: 2,000 in a mass restart. A node with no storage could not find a holder in another domain, since it knows only those domains' leaders. |
| **Verified names travel with the manifest** | Chosen. Whoever reads the manifest from storage reads the record beside it, so the others ask nobody. |

Any other name is looked up in the node's store, and then asked of peers. None of these options was timed.

The cache admits only verified names, so it is their lasting record, and no format changed. Names that 0.3.0 cached count
as verified, since its caches must serve offline. A wrong one among them stays, and is passed on, until its version is evicted and the agents that heard it restart.

**What stayed.** A store keeps one record for each name, and one name's files may be gone while another's are there.
So a transfer takes the places of all verified names, and a lender still tries each name that it has heard before it blames its storage.

**The protocol** went from 10 to 12. 0.3.0 takes 11 for a version that it can speak, and would report a wrong secret.

## Details as of 0.4.0

Rare cases and exact figures that [the manual](../docs/reference/stores.md) leaves out.

**Stores, versions and tags**

The 12 digits that logs and tables show will do in place of a digest, if exactly one version of that name begins with
them. An agent looks among what it holds and what the store lists, once, and the load is then of that exact version. If the
store is down and the node holds no such version, the load waits. An HTTP store cannot be listed. Fleet commands and `--cancel` also look among the rollouts and what their nodes hold. Twelve digits are no defence against someone who can publish, so deploy with all 64,
above all for a compile cache, which is code.

A version loads only under a name that a store has recorded for it. The node or a peer may have seen that record earlier, so cached versions load while the store is down. A name that nobody has verified waits for the store.
