# H11b. `prefetch` hung for as long as the `--registry-dir` did
Status: fixed

**How it showed.** With a file in it that could not be opened in any time, `prefetch --detach` never returned. `--cancel` reads it in the same way.
**Cause.** Only listings of the fleet gave up on the thread of [H11a](H11a-registry-directory-hangs.md).
**Fix.** Every read of the directory that someone waits for fails after 5 s. A write is still waited for, since it may yet take effect.
**Test.** `crates/cli/tests/cluster/registry/one_node.rs::a_registry_directory_that_hangs_holds_up_no_load`, whose added end fails without the fix.
**Cost.** A sound directory that takes over 5 s to list fails the request.

**Review.** With a rollout's file hanging, and then a member's, four kinds of `prefetch`, three fleet commands, `status` and `doctor` all exited with 1 within 8 s. A
cached load was served, and rollouts worked afterwards.
