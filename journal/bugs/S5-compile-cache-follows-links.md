# S5. `--compile-cache` followed links, so a local user could write and steal root's files
Status: fixed

**How it showed.** The owner of the cache's folder planted a link, and root's `run` wrote through it. By swapping the draft for a link, that
user had root move a private file out.

**Found by** the first reviews, of fe1f93d.

**Cause.** The copy worked by path, and moved whatever it found in its draft.

**Fix.** It works through open folders, and moves or removes only the names that the published cache has. `chainload_paths::open_dirs`
follows a link, on the way to the place or below it, only if no other user can have put it there. A place that is another user's, or open to
all as a pod's volume is, still gets its cache.

**Test.** `crates/cli/tests/cluster/local/disguises.rs::a_compile_cache_follows_no_link_that_another_user_could_have_made`, which fails
without the fix. Only the first reproduction races for the draft.

**Cost.** Behind a link that another user could have made, the command starts without its cache, and with a warning.

**Review.** Read for renames and `..`: the owner of a folder can still choose among the folders in it, but can lead root to no other. The first reproduction says fixed.
In 300 runs as root with umask 0, the owner kept swapping the place, the draft and its subfolders for links to root's private files. 44 warned, and nothing of root's was
changed or copied.
