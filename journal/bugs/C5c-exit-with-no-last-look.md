# C5c. A reader that leaves by `os._exit` can succeed on changed bytes
Status: open

**Found by.** A reading of the documented limits, by a model.

**How it showed.** Root writes to a file, and a Python reader reads it and calls `os._exit(0)` before an agent has noticed. Rust's `process::exit` skips a lease's last look too.

**Cause.** The look runs in the reader, and that call runs no more of its code.

**No fix is possible in a library.** Only a parent can change an exit code, and the keeper is none. It could only be quicker, but the write, the read and the exit can all fall between two of its looks.
The immutable flag prevents the write, where it can be set and root does not lift it. `run` is a parent, and fails such a command.

**Test.** `test_a_reader_that_leaves_by_os_exit_does_not_succeed_on_changed_bytes`, which is expected to fail.
