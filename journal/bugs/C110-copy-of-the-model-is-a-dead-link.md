# C110. `cp -r {}` leaves a dead link, and `tar` and `find` see no files
Status: open

**Found by** a separate test of 0.4.0.

**How it showed.** Each exited with 0.

**Cause.** A version's path is a symbolic link, and those tools do not follow their argument.

**Fix.** None yet. Write `{}/.` for such a tool.

We ended `{}` and `$CHAINLOAD_MODEL_DIR` in `/.`, and undid that, since programs go by the path's last word. A separate test found three faults:

- Transformers 4 names its copy of a model's own code by that word, so one version ran another's code, with no error.
- `rsync --delete {} DIR/` deleted the rest of `DIR`, where it had made `DIR/DIGEST`.
- The key of a compile cache differed for each version.

A final `/` has the same faults, and GNU `tar` drops it. The option that is left is to name the real directory for the digest, so that `{}` can be `LINK/../DIGEST`.

**Test.** `tools_that_follow_no_link_see_the_files`, which is expected to fail. `the_last_word_of_the_directory_is_the_digest` guards the undoing.

**Cost.** None.
