# E506. An edit in the user's cache is passed over once a later commit links to it
Status: open

**Found by** a separate test of the clients, by a model. 0.4.0 heeded no edit at all.

**How it showed.** The user edited `config.json` in their cache, and the hub then got a commit that changed only the README. Plain jobs kept the edit, since the client links to the same blob. Under `run` they got the commit's own bytes.

**Cause.** The hook took a blob for unchanged if it was older than its link, and the later commit's link is new.

**Fixed** where the size differs from ours, or the file has up to 4 MiB and its bytes differ.

**Still open** for a larger file of the same size, and where the user's cache has no snapshot of our commit yet.

| option | why not |
| --- | --- |
| Compare every file | Each command would read the whole model from the user's disk, which is what `run` is there to spare. |
| Go by the blob's oldest link | `hf cache prune` deletes that. |
| Find the blob that the client would link to | Its name is the hub's hash, which we do not keep. |

**Test.** `test_an_edit_that_a_later_commit_links_to_is_not_hidden`, whose last case is expected to fail.
