# C500. Python's views use up the process's mappings
Status: fixed

**Found by** a separate test of the fix of [C402](C402-write-to-a-view-reaches-later-reads.md), by a model. It was wrongly listed as a limit.

**How it showed.** A program read a file's 80,000 pieces twice, and kept the second set. It could then import nothing and start no thread. As many PyTorch tensors did the same in one pass.

**Cause.** Each such view had a mapping of its own, until the kernel had none left.

**Fix.** At most 16,384 views have one at a time. A later view lies in its file's shared mapping if its bytes have not been lent before, and is a copy otherwise. That program now has 16,573 mappings.

| other option | why not |
| --- | --- |
| A new shared mapping at each overlap | A program that reads a header again before each tensor would map the whole file each time. |
| PyTorch's tensors always lie in the shared mapping | The pages that it had written would outlast the tensor. |

**Test.** `test_any_number_of_views_leave_the_process_its_mappings`.

**Cost.** Those copies take memory.
