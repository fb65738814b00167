# D2a. A copy in the accelerator was dropped for an equal one in RAM
Status: fixed

**Found by** a separate test of the core, by a model.

**How it showed.** A part went to the accelerator, the whole version to RAM, and a rollout then widened the first copy. Once the part's folder was forgotten, the staged copy was deleted.

**Cause.** Of two equal copies, the later stayed.

**Fix.** The one in the accelerator stays, unless it has been demoted.

**Test.** `a_copy_in_the_accelerator_that_began_as_a_part_replaces_a_later_one_in_ram`.

**Cost.** None.
