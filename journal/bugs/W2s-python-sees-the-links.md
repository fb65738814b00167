# W2s. Under `--early`, Python saw links where the files should be
Status: fixed

**How it showed.** `Path.resolve()` of a late file gave `arrived/2`, so a toy engine skipped the shard, missed `config.json`, and exited with 0. A tar archive, or `copytree(symlinks=True)`, held only dangling links.
`pkgutil.get_data` and `io.open_code` did not wait.
**Found by** a separate review of the clients, on real processes.
**Cause.** The stand-ins described a late file only at the end of its links, and showed the links themselves.
**Fix.** `lstat`, `scandir` and `readlink` show each of the version's own links as the plain file that it stands for. That replaced two special cases in `readlink`. The two other ways to open a file wait too.
**Test.** `python/tests/test_patience.py`: three more questions, four more reads, and `test_a_file_is_no_link_before_or_after_the_version_is_whole`. The last replaces a test that a link could still be followed once it had become a file.
**Cost.** Each link that an early Python looks at is looked up. Native code still sees links, now also at a path that Python has resolved ([W2a](W2a-native-engines-take-late-for-absent.md)).
**Review,** by a separate review. Real vLLM and transformers passed four of the early-start tests, transformers with remote code and a resolved folder gave the same logits as after a plain start, and 20 of 28 further ways to look at a file agreed with a plain run, on Python 3.11 only. One step back: `resolve()` of a file that has arrived now ends at a link, so `O_NOFOLLOW` fails on it, and `os.link` or `cp -a` of it gives a dangling link. By reading, the replaced test and the changed ones are as strict as before.
The first two are mended, and in the test. `cp -a` is native, and stays so.
**Review,** by a separate review. After the second fix, `O_NOFOLLOW` and `os.link` work on a resolved path, and `cp -a` still gives a link, as noted. Nothing new was tried.

**What that left.** A native copy that keeps links, such as `cp -a`, holds links in place of files, even if Python has resolved the path.
`python/tests/test_patience.py::test_a_native_copy_of_a_resolved_file_is_no_link` is expected to fail.

**Fixed** by [the gate](../gate.md): an early directory has no links any more. The tests above went with the code that they tested, and
`crates/cli/tests/cluster/local/gates/programs.rs::a_copy_or_an_archive_that_is_begun_early_is_whole` replaces them.
