# N5c. Hung files keep a load from reading its version's sound ones
Status: open

**Found by** a review of changed tests, by a model. [N5b](N5b-sound-files-share-the-trials-of-hung-ones.md)'s test had been narrowed to manifests, and the manual called this a limit.

**How it shows.** One agent loaded 40 files from a directory, of which the first few hung. That load cannot end anyway, but an early start may be delayed, and all is left to read once they are mended. One run each:

| files that hang | the others had arrived |
| --: | --- |
| 1 | after 35 to 40 s |
| 12 | not after 100 s |

A new load of only a sound file, with `--only`, took under 1 s in both cases, and so did another version.

**Cause.** Once 8 files of a folder have hung, with no sign of life between, the rest count as hung. That bounds the threads that are lost. There is a second cause, which was not traced.

**Tried.** The bound for a folder was raised to that for the store, 256. The test below then passed, but the real load still had no file after 100 s. The agent had only 19 threads, so it was making few calls: the load seems to retry only its first chunks.
One folder could also use up the trials of all, which fails `untried_files_cost_a_bounded_number_of_threads_and_no_folder_takes_them_all`. So that was dropped. To vary the chunk that is retried was not tried.

**Test.** `many_files_of_a_model_that_hang_keep_no_other_from_being_read`, which is expected to fail. It shows only the first cause.

**The second cause,** by reading. The lowest chunks are granted first, and a head that fails gives back all that it has. So it is granted the hung chunks again and again.

**Considered, and not built.** A head can now [ask for only some chunks](../a-refusal-ends-one-part.md), and could leave out the files that have failed. But an outage of the whole store looks the same until some read succeeds.
Every head would then put off the first files, which early readers need first. A safe rule must see each file fail twice with a success in between, and each try costs 12 to 30 s: minutes for twelve files, in a load that cannot end anyway.
