# C109. Where no flag can be set, a reader succeeds on a write that is undone
Status: fixed

**Found by** a separate test of 0.4.0. It is a part of what [C5f](C5f-change-that-is-undone.md) left.

**How it showed.** Under an agent that was not root, a job changed a byte, read the file, and changed it back. `run` exited with 0.

**Cause.** The agent judged every sign of a write by hashing, and by then the bytes were right again.

**Fix.** A `write` or a cut that the kernel reports ends the file's readers, whatever it holds now. [Some cases are left](C112-change-that-nobody-hears.md).

**Test.** `a_write_that_is_undone_fails_a_reader_of_files_that_have_no_flag`.

**Cost.** `touch -m` ends them too, since the kernel reports it as a write. Plain `touch` does not.
