# F414. A list that has lain beneath the mount overwrites the state disk's pins
Status: fixed

**Found by** a separate test by a model. The one state bred it. It needs a node where no spare lasts.

**How it showed.** The list beneath the mount point was the older of the two, or both had begun as one. After a late mount it won, and the disk's pins were gone.

**Cause.** The newer copy is taken whole, but these two had parted, and each had commands that the other lacked.

**Fix.** The copy that wins in the state folder takes the other's later commands. That changes nothing if the other is merely earlier, as a backup is. Of a list that was begun apart, it takes only pins.
To let every list that turns up win was weighed, but a backup and an unmount turn up in the same way.

**Test.** `copies_that_have_parted_lose_none_of_each_others_later_commands`.
