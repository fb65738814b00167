# D311. A restart takes seconds for a version with tens of thousands of files
Status: open

**Found by** a separate test of one node at its limits, by a model. 0.4.0 has it too.

**How it shows.** A leased, immutable version of 30,000 files is served 5 to 6 s after a restart, for 3.3 CPU-seconds. The same bytes in 30 files take 0.02. With 100,000 files, on a crowded machine, no version is served for 12 s.

**Cause.** No file is hashed, but each is looked at before the socket opens, and then opened and watched before a reader gets it.

**Fix.** None was built. One proof for a whole immutable folder would not do: root can lift one file's flag and change it, and the folder shows nothing. The first look could move behind the socket, which would spare the other versions' readers.

**Test.** `test_a_restart_opens_no_file_of_a_version_that_is_immutable` is expected to fail. It shows that the work is by the file, and does not time it.
