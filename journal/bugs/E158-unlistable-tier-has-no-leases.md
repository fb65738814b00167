# E158. A tier that could not be listed counted as having no lease
Status: fixed

**How it showed.** Found by a separate test of 0.4.0. That came from reading: with no descriptor to spare, a `run` or an agent could delete the files of a live reader.

**Cause.** The listing turned every error into an empty list.

**Fix.** Only a folder that is gone is empty. Any other error counts as a lease.

**Test.** `crates/cli/src/own_agent/home.rs`, `a_folder_that_cannot_be_listed_is_not_deleted`.

**Cost.** None.
