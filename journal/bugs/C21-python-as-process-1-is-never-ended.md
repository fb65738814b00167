# C21. A Python reader that is process 1 is never ended
Status: open

**Found by.** A separate test of the clients, by a model.

**How it showed.** As a container's first process, it went on answering from a spoilt file. If its early load failed, it waited in the gate for ever.

**Cause.** The kernel drops SIGKILL, and an unhandled SIGTERM, that such a process gets from inside its namespace. The keeper and the watcher rely on both.

**Fix.** None was built. As process 1, the reader could install a native handler that exits.

**Test.** `test_so_is_a_reader_that_is_process_1`, which is expected to fail. It covers the spoilt file.

**Cost.** None.
