# C110. `cp -r` of a model's path leaves a dead link, and `tar` and `find` see no files
Status: open

**Found by** a separate test of 0.4.0.

**How it showed.** `run -- cp -r {} DIR`, `tar` and `find` each exited with 0, and had seen no file.

**Cause.** A version's path is a symbolic link, and those tools do not follow their argument.

**Fixed for `{}`.** Where it is a whole argument of `cp`, `du`, `find` or `tar`, `run` ends it in `/`, or in `/.` for GNU `tar`, which drops a `/`.
The tool may be in the script of `sh`, `bash`, `dash` or `--on-change`, and may follow a shell's keyword, an assignment or a common wrapper. A separate test found those last cases missing.

**Still open** where `run` cannot know the tool: `$CHAINLOAD_MODEL_DIR`, a script's `$1`, Python's `path`, or an unknown wrapper. And for `rsync`, to which any ending means "the contents". Write `/.` after the path.

**Tried.** We ended `{}` and `$CHAINLOAD_MODEL_DIR` in `/.` for every program, and undid that, since programs go by the path's last word. A separate test found three faults, which a final `/` has too:

- Transformers 4 names its copy of a model's own code by that word, so one version ran another's code, with no error.
- `rsync --delete {} DIR/` deleted the rest of `DIR`, where it had made `DIR/DIGEST`.
- The key of a compile cache differed for each version.

**No one spelling can fix the rest.** `lstat` finds a directory only if the path's last word is empty, `.`, `..` or the directory's real name. That name is `model`.
Each of the four is the same for every version, which is the first fault above.

So the real directory would have to be named for its digest, with `{}` as `LINK/../DIGEST`. That changes the tiers' layout under running readers and gates of earlier releases, and was not built.
A link that moved to a copy of the old layout would lead nowhere, and a `..` is refused in a systemd unit's paths and in a pod's `hostPath`.

**Tests.** `cp_tar_and_find_see_the_files` and `only_a_tool_that_follows_no_link_gets_an_ending`. `tools_that_follow_no_link_see_the_files` is expected to fail, and `the_last_word_of_the_directory_is_the_digest` guards the undoing.

**Cost.** `tar`'s members have a `/./` in their names.
