# C21. A Python reader that is process 1 is never ended
Status: fixed

**Found by.** A separate test of the clients, by a model.

**How it showed.** As a container's first process, it went on answering from a spoilt file. If its early load failed, it waited in the gate for ever.

**Cause.** The kernel drops SIGKILL, and an unhandled SIGTERM, that such a process gets from inside its namespace. The keeper and the watcher rely on both.

**Fix.** As process 1, every reader installs the native handler that early ones had, and the keeper uses it: at once if SIGTERM would be dropped. An exec undoes the handler, so the keeper also sets a limit of one second on processor time, whose SIGKILL is the kernel's own.

**Test.** `test_so_is_a_reader_that_is_process_1`.

**Cost.** Such a reader has one more idle thread, and exits with 63.
