# N5. In a directory store, hung files stop sound ones
Status: open

**Found by** a separate test of the agents, by a model.

**How it showed.** A sound version waited over 125 s. A hung pack cost 88 s.

**Cause.** One watchdog serves the whole store, and the hung loads take its trials.

**Fix.** None has been built.

**Test.** `a_file_that_hangs_keeps_no_other_from_being_read`, expected to fail.
