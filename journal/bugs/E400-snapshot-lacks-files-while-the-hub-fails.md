# E400. While the hub fails, `snapshot_download` returns a folder without some files that it was asked for
Status: open

**Found by** a separate test of the clients, by a model. 0.4.0 has it too.

**How it showed.** Our copy left out `original/`, and the hub answered 503. Under `run hf://…`, `snapshot_download(allow_patterns="original/*")` returned a folder with no such file, and the job exited with 0. Without `run` it raised.

**Cause.** With no listing from the hub, the hook took our copy for the whole commit.

**Fixed for the copies that 0.5.0 publishes.** `publish` keeps the names of all the commit's files, in `.chainload/commits/DIGEST@COMMIT.names`, and the agent passes them on with the commit.
With no hub, the hook goes by that list, and raises if a file that was asked for is neither in our copy nor in the user's cache. The client does the same once it has cached a listing. No digest or earlier file changes.

| option | why not |
| --- | --- |
| Fail whenever the hub does, or a pattern matches nothing | Engines give patterns for every format, and try them in turn when offline. Whole copies would stop loading. |
| Keep only the names that were left out | A copy that had been deleted from memory would then make every file look absent. |
| Hand the list down in a variable | One holds 128 KiB. It is a file beside the hook. |

**Still open** for a copy with no list: one that an earlier release published, or whose list the store denies, or is over 16 MiB. The call raises if that copy has none of the files, but not if it has some, or if the caller asked to stay offline.
No fix is possible there. With no hub and no list, a copy that lacks `original/` looks just like one of a commit that has none. To publish it again adds the list.

**Also open** for a call with `local_files_only` and no `allow_patterns`, which gets the folder as it is. We raised there too, and undid that. Transformers 4 and 5 make just that call to list a model's named chat templates,
and take the error for none. So every copy without `original/` would silently have lost them offline, which is worse. The two callers look alike.

**Tests.** `test_so_it_is_offline_and_beside_a_partial_snapshot_of_the_users`, and `test_a_file_that_our_copy_lacks_is_missed_aloud_while_the_hub_fails`. Those two cases of them are expected to fail. `test_a_copy_that_left_files_out_has_its_named_templates_offline` guards the undoing.

**Cost.** One more write for each `publish` from the hub, and one more read of the store for each `run` by name.
With no hub, a plain `snapshot_download` now raises for a copy that left files out. Such a command needs `{}`, patterns, or `local_files_only`.
