# C401. On Debian's Linux 5.10, an early Python or Rust reader waits for ever for a load that has failed
Status: fixed

**Found by** a model, which ran the tests of early starts in a guest with that kernel.

**How it showed.** The load failed, and a child of the reader stayed in `open`. Nobody ended it within 90 s.

**Cause.** Both clients asked the gate only about threads whose `/proc/PID/wchan` named FUSE. That kernel has the file, and says `0` for every thread. Python fell back only if the file was missing, and Rust never did.

**Fix.** Where the kernel names no place, they ask the gate about every sleeping thread.

**Tests.** `a_sleeping_thread_may_be_in_a_gate_unless_the_kernel_names_another_place`, in both languages. In the guest, `test_the_gate_knows_a_waiter_that_has_another_id_in_its_container` failed before and passes now.
The Rust reader was not shown there: in the tests that need a child, that never started early in the guest.

Of the Python tests of early starts that we ran in that guest, two still fail, both cases of `test_so_is_one_whose_gate_dies`. The reader is ended, but says no cause. The emulated watcher is probably slower than the agent's second, which we did not trace.

**Cost.** On such a kernel, a Rust reader asks the gate about each of its sleeping threads once a second, until the version is whole.
