# D504. On a small tmpfs, a load failed because the first idle version had an open file
Status: fixed

**Found by** a separate test of the clients, by a model. 0.4.0 has it too.

**How it showed.** The tmpfs was smaller than its tier. An engine had released its lease and kept a file open. A load failed with "No space left on device", though another idle version would have made its room.

**Cause.** Victims for a file system's real room were chosen once, and the kernel was asked about their files only as each was evicted.

**Fix.** All are asked first, and the choice is made again without any that must stay, as it is for a cap.

**Test.** `memory::it_gives_up_the_next_idle_version_if_the_first_has_an_open_file`.
