# F409. A lower declared pin keeps a higher model off the disk
Status: fixed

**Found by** an outside checker, which had seen it once before.

**How it showed.** With a disk of 20 MB, a model of 18 MB stood first in the file, and waited for good behind the pin of a later one of 3 MB.

**Cause.** The plan added what coding had saved to the disk's cap, so the two seemed to fit. Most of that was saved on copies that had to go.

**Fix.** For pins, only the savings of pinned copies count. [D500](D500-pin-gives-way-for-nothing.md) has replaced that rule.

**Test.** `a_pin_gives_way_on_disk_whatever_coding_has_saved_on_copies_that_will_go`.
