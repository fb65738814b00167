# C108. An upgrade fails a sound job with 65
Status: fixed

**Found by** a separate test of 0.4.0.

**How it showed.** Another user had started a job under 0.3.0. It ended after the upgrade, while no agent ran, and took its files' new dates for a write.

**Cause.** The new agent gave every file its version's date, leased or not.

**Fix.** A copy keeps 0.3.0's date until it has no lease, and readers accept both dates.

**Test.** `a_copy_of_0_3_0_keeps_its_date_while_it_is_leased_and_then_gets_its_versions`. It replaces a test that asked for the new date under a reader.

**Cost.** Until then, tools that go by size and date may take two such versions for one.
