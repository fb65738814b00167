# P407. Under a tight cap, parts with missing files take minutes to fail
Status: open

**Found by** a model, on real processes.

**How it showed.** Under a cap of 1 MB/s, with chunks of 2 MiB and an idle rack peer, three such parts exited with 65 after 150 to 179 s. They took 122 to 148 s before [the slots](../slots.md), and 22 to 30 s on 0.4.0.
A sound part beside them took 70 s for 40.

**Cause,** by reading. Each retry and each check waits to be paid for, and meanwhile the inquiry's clock is set back (`Inquiry::put_off`). A stalled version's orders now wait 5 s too.

**Attempts.** The clock was made to stand still while the version waits for the cap, and not to begin again. The test below still failed, so that was dropped. A first try did not show the bug in the simulator.

**Test.** `python/tests/sources/test_storage_cap.py::test_parts_with_missing_files_fail_within_a_minute_under_a_tight_cap` is expected to fail.
