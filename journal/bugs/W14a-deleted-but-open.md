# W14a. A file that root deletes or replaces under a reader is charged to nobody
Status: open

**How it showed.** Root deletes a file that a reader has open or mapped, and the agent fetches it again. The tier then holds both, and may
pass its cap by that file until the reader lets go. The same goes for what is left of one that root cuts short.

**Cause.** The old file has no name left, so the agent cannot measure it.

**Why it stays.** The agent cannot see whether another user's process has it open. To charge it for as long as the version is leased would
refuse to mend a version that fills its tier, though most readers have closed its files by then. That is worse. No bytes are wrong.

**Test.** `crates/cache/src/tests/mishaps.rs::a_file_that_root_deletes_is_charged_for_as_long_as_a_reader_has_it_open`, which is expected to
fail.
