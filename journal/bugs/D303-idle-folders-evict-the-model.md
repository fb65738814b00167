# D303. The folders of idle parts evicted the model, or refused its readers
Status: fixed

**Found by** a separate test of one node at its limits, by a model. 0.4.0 has it too.

**How it showed.** A tier had 1 MB to spare beside a whole version, and jobs read different parts of it in turn. 15 files were read from storage again. With a pin, 76 of 100 `--no-wait` exited with 75.

**Cause.** A part's folder is charged, and the planner frees only files. Only a timer removed idle folders, and none while any load had the copy.

**Fix.** A load that would outgrow the free room first sweeps the idle folders of its own versions. A claim keeps only its own part's folder. The planner is unchanged.

**Test.** `parts::the_folders_of_idle_parts_give_way_to_a_new_one_even_while_another_is_handed_over`.

**Cost.** Such a load waits for their links to go, for 5 s at most. Other versions kept up to 32 idle folders each, until [D400](D400-idle-folders-keep-out-another-model.md).
