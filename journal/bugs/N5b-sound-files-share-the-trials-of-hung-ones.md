# N5b. Sound files share the trials of hung ones
Status: fixed

**Found by** a separate test of the relay, by a model.

**How it showed.** In a directory store, against promises 4 and 21:
- One file each of 14 versions hung, and three were mended after 20 s. One load ended 66 s later, and two had not after 125 s. With 30 left hanging, none had.
  With none left hanging, all ended about 12 s later.
- The manifests of 12 or 24 versions hung, and readers waited for them. A sound version took 59 and 40 s, and in a third run was not held up. Beside 4 it took under 0.1 s.

The build before N5's fix waits over 125 s in both.

**Cause.** `StuckCalls::standing_of` suspects a file that has hung, and every file of a folder in which 8 have. All manifests lie in one folder.
All suspects share one trial every 12 s or more, which goes to whoever asks first. The loads that still hang take most of them.

**Fix.** Each manifest and record counts as a folder of its own. A file that has hung also gets trials of its own, after resting for half as long as it has hung, and at least 12 s.
Giving the shared trial to each file in turn was dropped on paper: one round of 30 files would take 15 minutes.

A model's own folder is left: see [N5c](N5c-hung-files-hold-up-their-version.md).

**Test.** `many_manifests_that_hang_keep_no_other_from_being_read` and `a_mended_file_is_tried_though_others_keep_hanging`. The two runs above were not repeated.

**Cost.** A file that hangs for a day under a waiting load costs about 22 threads. Those trials stop at 1,024 stuck calls in all.
