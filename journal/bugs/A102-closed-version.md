# A102. A version that `gc` had begun to free neither loaded nor could be restored
Status: fixed

**Found by** a separate test of 0.4.0.

**How it showed.** A load between `gc`'s two marks failed with 66, and `gc` then restored the version. If `gc` was stopped there, `gc --restore` and `tag` failed too, and the next run deleted the upload.

**Cause.** The first mark hid the version from everyone.

**Fix.** Only the final mark hides it. The fleet is asked again after that mark, and a use restores the version, as do `tag` and `gc --restore` until a sweep names it. A load that is refused as unpublished is no use. An upload whose files a backup has brought back can be restored too.

**Test.** `wherever_a_run_is_killed_before_its_sweep_the_version_can_be_restored_and_loads_while_it_is_listed`, `a_use_just_before_the_final_mark_restores_the_version`, `a_load_that_is_refused_as_unpublished_is_no_use`.

**Cost.** None. After the final mark, loads fail until somebody restores the version: [no design avoids such a point](../gc-needs-and-gaps.md).
