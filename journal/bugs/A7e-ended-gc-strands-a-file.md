# A7e. A `gc` that was ended left a file of a used version aside for good
Status: fixed

**Found by** a reading of the attempts at [A7b](A7b-deletion-under-way.md), by a model.

**How it showed.** A load came just before the first deletion, and `gc` got SIGTERM while it asked the fleet. Later runs and `gc --restore` failed, since the file was missing.

**Cause.** Only a run that freed the version looked for files that were aside.

**Fix.** Whatever restores a version first puts them back. That covers SIGKILL too, which a handler would not. Until then a cold load fails, which is part of A7b.

**Test.** `test_a_restore_puts_back_what_an_ended_gc_had_moved_aside`.

**Cost.** A restore in a directory lists the version's folders.
