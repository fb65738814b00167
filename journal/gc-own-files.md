# `gc` deletes only what Chainload wrote

**Problem.** `gc --delete-files` damaged versions that it kept. It could stop halfway through a folder when a use came, and then call the version restored.
A second run could delete a file that the first would have put back. A7b and A10b showed that no look can make it safe to delete a path that others write.

| option | outcome |
| --- | --- |
| More looks, conditional deletes and renaming aside | Built for 0.3.0, in about 1,000 lines. The renaming caused the worst loss. |
| A final mark, still deleting files in place | Not built. It ends half-deleted versions, but not A7b or A10b. |
| Only uploads, with the record renamed to a tombstone | Built, and dropped. A late rename or deletion took the record or manifest of a later `publish` (A12b), and a use just before the rename was lost. |
| Conditional deletes | Not built. A manifest that is written again has the same ETag. |
| Renaming into a folder that a publisher removes | Not built. It fences only a directory. |
| A flag in the record | Not built. A late write replaces a newer record wherever conditions are ignored. |
| Only uploads, with marks that name one retirement | Chosen. A late mark is void, and the record and manifest are never deleted. |

There are two marks. The first hides the version from readers, and the fleet is asked after it, so no use falls between. The second is final.
With one mark, a run that follows a killed one could not tell whether deletions had been sent.

A wrong guess: a retirement was named by its second and the confirmations in `gc`'s listing. With a listing older than the record, a version that was restored and retired within a second met its old mark.
`a_gc_beside_another_restores_only_what_loads` found that. A retirement now keeps the record's own confirmations too.

`a_version_that_is_pinned_after_a_run_was_killed_is_restored_whole_or_freed_whole` kills a run at each request.

Three reproductions of 0.3.0's losses hold up the renaming of a checkpoint's file, which no longer happens. Copies that hold up the two marks instead find each version kept whole or freed whole.
They were run again with a load and a pin at each of `gc`'s renames, links and unlinks in turn: alone, beside a second `gc`, and after a kill.
The checkpoint had an empty file, and was uploaded or lay in two folders. No file in place went, and each version that stayed loaded whole on an empty node.
One outcome first looked like a leak. If one run restores just as the other sets the final mark, the restore fails, the version is freed, and its upload stays for an hour (`Entries::contested`).
In 16 such stores of 16, a `gc` whose clock was 61 minutes ahead deleted it. No pin had succeeded there.

**Cost.** Owners delete their own checkpoints, from `gc`'s list. A freed version leaves its record, manifest, attributes and one mark: 5 MB for 640 GB, and two names in each listing.
Reading a retired version's record takes two more requests. A run that is killed between the marks hides the version until the next.
