# C403. A write to a read-only view of a part's ranges reaches later reads
Status: fixed

**Found by** a model, with the test of [C402](C402-write-to-a-view-reaches-later-reads.md). 0.4.0 has it too.

**How it shows.** A program opens tensors or ranges, and writes past the read-only flag of a NumPy array or a `memoryview`. A later call in that process gives the changed bytes.

**Cause.** Those views lie in the part's one private mapping, and no descriptor is kept from which to map the bytes again.

**Fix.** Each file has one more mapping, of its whole length, which no caller sees. The mapping with the holes lends each byte once, and a later view of those bytes is mapped from the other.

| other option | outcome |
| --- | --- |
| Map every view apart | Built. It fixed this, and failed `test_native_code_that_strays_into_a_hole_gets_no_zeros`: a read past a view gave a neighbouring mapping's bytes, where it must crash. |
| A second, clean mapping of each range | It halves the number of ranges that a process can have. |
| A descriptor for each file | A version may have thousands of files. |
| A read-only mapping | Such programs would crash, and vLLM's split loading hands these addresses to PyTorch. |

**Test.** The second case of `test_a_write_past_a_views_read_only_flag_reaches_no_other_view`.

**Cost.** One mapping for each file. A second view of the same bytes is [a mapping or a copy](C500-views-use-up-the-mappings.md), with no unreadable pages beside it.
