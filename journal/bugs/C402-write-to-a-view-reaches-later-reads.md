# C402. A write to one of Python's read-only views reaches later reads
Status: fixed

**Found by** a separate test of the clients, by a model. It came with the fix of [D306](D306-python-runs-out-of-mappings.md). For a part's ranges it is [C403](C403-write-to-a-range-reaches-later-reads.md).

**How it showed.** A program wrote to `model.tensor(place, "np")`, as `torch.from_numpy(it).mul_()` does with only a warning. The next call gave the changed bytes as the version's.

**Cause.** All of a file's read-only views lay in one writable mapping.

**Fix.** That mapping lends each byte once. A view that overlaps an earlier one is mapped apart, as PyTorch's tensors are.
To make the mapping itself read-only would be simpler, but such programs would then crash.

**Test.** `test_a_write_past_a_views_read_only_flag_reaches_no_other_view`.

**Cost.** Each of those views takes a mapping while it is kept, or a copy before Linux 5.13. That bred [C500](C500-views-use-up-the-mappings.md).
