# `gc`: its list, a killed run, and a restarted agent

A separate test of the [new design](gc-own-files.md) found three faults before it shipped.

## The list named folders with files that were never published
After `publish gguf/old.bin`, or with `--exclude`, it named the whole folder.

| option | outcome |
| --- | --- |
| Note in the record whether the folder was published whole | Not built. Old records lack it, and files may be added later. |
| Always list files | Not built. It gives 1,200 lines for a checkpoint, and leaves empty folders. |
| List the folder once, and compare it with the manifest | Chosen. A file of another size, or one written since the last `publish`, is not the version's. So a store that was copied without its dates lists nothing. |

## A killed run hid a version for an hour
The sweep came before the final mark, and so barred the record of a version that was only closed.

| option | outcome |
| --- | --- |
| Restoring ignores sweeps | Not built. The run may only be paused, and would then delete what was restored. |
| The next run revokes the sweep | Not built. It takes one more kind of file, and a third run could still cross the second. |
| The sweep follows the final mark | Chosen. It names only what is freed for good. |

A restorer or publisher writes its confirmation and then looks. `gc` writes its mark and then looks, and deletes nothing beside a confirmation that the record does not know.
So one sees the other. If that rival dies, the files wait an hour, as long as a sweep lasts.

The reproduction killed a run as its sweep appeared. The version is freed by then now, so `a_version_that_is_pinned_after_a_run_was_killed_is_restored_whole_or_freed_whole` stands for it: it kills at each request, and no longer ages the sweep.

## A restart dropped the uses that the registry had not yet taken
They were queued in memory. To store the queue would have been a second record. Now an agent raises the registry to its own lasting record: at its start, after each use, and after a loss.
The registry goes by the 64 bits of a digest that this record has. A start costs one request for each 100 versions that the node has ever used, at most 328. That was not measured on a fleet.
