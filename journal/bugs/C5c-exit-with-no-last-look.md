# C5c. A reader that ends with no last look can succeed on changed bytes
Status: fixed

**Found by.** A reading of the documented limits, by a model.

**How it showed.** Root writes to a file, and a Python reader reads it and calls `os._exit(0)` before an agent has noticed. Rust's `process::exit` skips a lease's last look too.

**Cause.** The look runs in the reader, and that call runs no more of its code.

**Fixed for both of those calls.** We had written that no fix was possible for them, which was wrong.
- `process::exit` runs the C library's exit handlers, so the Rust client has one (`at_exit.rs`). It also covers a lease that is leaked, or lies in a static or another thread when `main` returns.
- Python's `open` puts a function in place of `os._exit`. With a code of 0, it looks at the models which that process has opened.

**It stayed open for the rest:** the C library's own `_exit`, an `exec`, and an `os._exit` that was imported by name before `open`, or that another library replaced after our import.
A bare fork that ends by `os._exit` or `process::exit` does not look at what it has inherited either. A server may fork for each request, and with no agent each would hash the whole version.

**No fix is possible for `_exit` itself.** Only a parent can change an exit code, and the keeper is none. It could only be quicker, but the write, the read and the exit can all fall between two of its looks.
The immutable flag prevents the write, [once it is set](C5f-change-that-is-undone.md), unless root lifts it. `run` is a parent, and fails such a command.

**Closed as a stated limit, and not prevented.** Files are immutable before their first reader, and we trust root not to lift the flag, or to write where none can be set.

**Test.** The expected failure is retired. `a_reader_that_never_drops_its_lease_succeeds_only_on_unchanged_bytes` and `test_a_reader_whose_file_is_spoilt_is_ended_and_never_succeeds` stay.
