# What 0.4.0 stored still opens

**The problem.** With 0.4.0 as the old release, five of the 27 tests in `python/tests/upgrade` failed. And CI, which builds no release, had nothing that a real 0.4.0 had written.

## The five failures

None was a fault of the product. Each test assumed something of an earlier release, or of an earlier build of this one.

| test | cause | now |
| --- | --- | --- |
| a pack and a difference | 0.4.0 needs `--packs-guarded` in a directory. | It is given. |
| no stale tag, twice | 0.4.0 reads our moves, and gave the right version. The test wanted the refusal of 0.3.0. | 0.4.0 must give the new version, and its rollback by `tag` must be followed. One by hand must still be noticed. |
| a rollout goes on, twice | It emptied the node by a local `evict`, which now ends earlier rollouts there. | A blank node joins, and must stage it. |

## In CI

To build 0.4.0 there would take minutes, and the history. So scripts in `python/tests/sources` ran it once, and the tests open the archives.

| format | made by | test |
| --- | --- | --- |
| tags' and URLs' moves, with records, packs and differences | `make-store` | `test_old_stores.py` |
| a user's own store | `make-home` | the same |
| the fleet's record, in a directory and in etcd | `make-fleet` | `test_old_fleets.py` |
| the state directory, and disk copies | `make-fleet` | the same, also with the registry or a disk tier lost |

A state directory names its socket, and the record its registry, under checksums. So the test unpacks them where they were made, on a mount of its own.
