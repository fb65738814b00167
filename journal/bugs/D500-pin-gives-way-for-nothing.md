# D500. A declared pin gave way, for good, to a model that did not fit without it either
Status: fixed

**Found by** an outside checker (promise 209).

**How it showed.** The disk had 20 MB. The file had 8 MB pinned on disk, then 14 MB on disk, then 5 MB pinned in RAM. The second waited for ever, and the third was staged but never pinned.

**Cause.** The plan added what coding had saved on pinned copies to the disk's cap, the third's 1.3 MB among them. So the second seemed to fit if the third went, though that saving would have gone with it.
[F409](F409-coded-copies-hide-a-pin-in-the-way.md) was the same mistake with other copies.

**Fix.** No cap is raised. A copy on disk counts with the size that it has there, in the plan of pins and in that of rollouts. The second model is now told that it does not fit beside the first, where it used to wait.

**Test.** `a_pin_does_not_give_way_to_a_model_that_would_not_fit_without_it`. The checker's stretch has not shown it since.

**Cost.** A part of a whole coded copy is taken to have its share of the saving, which is not exact if the files compress unevenly.

**It bred a bug,** which a separate test found at once. Only a version's first line in the file counted as coded, so a model that fitted beside a copy that two lines named was refused. Each line now has its share.
The same test found that a copy which holds only a part had never counted as coded, in 0.4.0 either. `a_coded_copy_counts_with_its_size_however_it_is_declared` has both.
