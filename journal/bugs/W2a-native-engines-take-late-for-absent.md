# W2a. Under `--early`, an engine that is not Python can still take a late file for an absent one
Status: fixed

**How it showed.** A shell script that tests for an optional weights file goes on without it, and exits with 0.

**Cause.** The kernel says ENOENT for a file that has not arrived, and only Python is told otherwise. Not even Python is, with a
cleared environment, or if it neither loads our package nor reads `run`'s folder. That is so with `-E` or `-I`, if the folder is deleted, or if a sandbox hides it. Since
[W2d](W2d-python-folder-made-anew.md), for a `run` with no home, it is also so in any new user or pid namespace, and for a survivor of a `run` that was killed.
After `open(early=True)`, a process that the opener did not start, or had started already, is not told either, but for those of [W2i](W2i-older-workers-miss-late-files.md).

**Fix.** None. `run --help`, the README and first-token.md say which engines are unsafe. [Ten attempts](../reaching-native-engines.md) were made, at each place where a reader can be
reached: the file, the C library, the system call, and the start of the command. Each misses some engines, or gives wrong answers of its own, or breaks what `--early`
promises. The last that worked reached Python with `-S`: [W2j](W2j-sitecustomize-is-passed-over.md). We know of no other to try. For the folder, a descriptor that the command inherits was tried by hand, and dropped: `..` from it led out of a sandbox's mounts.

**Test.** `python/tests/test_patience.py::test_a_native_engine_sees_a_late_file`, and `python/tests/test_python_folder.py::test_without_a_home_it_reaches_a_command_in_a_user_namespace`,
which are expected to fail.

**Cost.** None.

**Review.** Three people made the attempts, and none wrote W2's fix.

**Fixed** by [the gate](../gate.md): `stat` answers from the manifest and `open` waits, for any program. With no gate, `run --early` waits for the whole version. The tests above went with the code that they tested, and
`crates/cli/tests/cluster/local/gates/programs.rs::a_late_file_is_listed_at_its_size_and_opens_once_it_is_there_by_every_path` replaces them.
