# N5. In a directory store, hung files stop sound ones
Status: fixed

**Found by** a separate test of the agents, by a model.

**How it showed.** A sound version waited over 125 s. A hung pack cost 88 s.

**Cause.** One watchdog served the whole store, and the hung loads took its trials.

**Fix.** Each call names its file (`crates/watchdog/src/stuck.rs`). A stuck call counts against that file until the file answers,
and against the store until anything does. Files that hang share the old, ever rarer trials. Any other file gets a short trial at once,
until 8 of its folder or 256 in all have hung with no sign of life between. A watchdog for each file was rejected by reading:
a mount that hangs altogether would cost threads for each of 1,200 files.

Beside twelve hung versions, the sound one now takes 0.1 s. With all but one of a pack's files hung, the load took 19 s on a busy
machine, in one run. That is still more than the 10 s that the manual gives.

**Test.** `a_file_that_hangs_keeps_no_other_from_being_read`, and the two in `stuck.rs`.

**Cost.** A mount that hangs altogether costs up to 256 more threads, and each of those trials keeps its chunk for 0.4 s.

**Since fixed:** [N5a](N5a-hung-pack-in-a-busy-store.md).
