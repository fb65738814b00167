# T12c. A version was known only by the first name that it was loaded under
Status: fixed

**How it showed.** The same files were published as `staging` and then as `prod`, and a node had run both. With the store away, `run prod@` and twelve digits waited, though the version was in memory.
Once `prod` was withdrawn, `evict` of it exited with 66. Once `staging` was, a file that a reader of `prod` had lost was never fetched again.

**Found by.** A separate review of the cache, on real processes.

**Cause.** The ledger and each copy's record kept one name, and storage is searched by name.

**Fix.** A version keeps up to 16 names under which it was loaded or pinned, as empty files `name.NAME` in its copies' folders. Short digests match any of them.
A load that fails is tried once more, under a name that is still published. The eviction policy goes by the latest.

**Test.** `crates/cache/src/tests/names.rs`, and `crates/cli/tests/cluster/tiers.rs::a_leased_version_is_mended_under_its_second_name_once_the_first_is_withdrawn`. They fail without the fix.

**Cost.** That second try, for a version with several names. Earlier builds ignore the files. They are not synced, so a power cut may lose the latest.
`ls` still shows the first name, and a pin with no copy keeps only that.

**Review,** by a separate review. A separate review reran the first case, and both names answered with storage down after a kill and after a reboot; an upgrade and a rollback with the name files in place served the version and left nothing behind. With no disk tier, `ls` shows the second name once the version has been promoted under it and the agent restarted. Twenty made-up names, used with the whole digest, push a real second name out of the sixteen.

**Second fix.** A crowd of names pushed a real second one out. The sixteen are now the first eight and the latest eight, also after a restart.
A made-up name is refused anyway while the store answers.
The test is `crates/cache/src/tests/names.rs::a_crowd_of_names_spares_a_second_one`.

**A third report.** A separate test of that fix, by a model, found that the symptom had only moved from the second name to the ninth, since 16 are still kept.

**Tried, and not kept.** With no bound on names that test passes, and `a_crowd_of_names_is_bounded_and_spares_the_first_and_the_latest` fails. While the store is away a whole digest is served under any name.
So one client left 800 uncharged files in the tier in 51 s, `ls --json` grew by 72 bytes a name, and a cached load went from about 4 ms to about 35 ms in a debug build.
Any bound only moves the symptom. Matching a short digest under every name would serve a cached version in place of another model's that starts with the same digits.

**Last fix.** The bound is deleted, with the order of names and the rule for which to keep. Since 0.4.0 no load is admitted under a name that a store has not vouched for, so a client can no longer make names up.
The test is `test_a_short_digest_needs_no_storage_under_any_of_seventeen_names`. `every_name_of_a_crowd_outlasts_a_restart` replaces the test of the bound, which contradicted it.
Each name still costs an empty file that is not charged, so whoever may publish a version under thousands of names can spend a kilobyte of kernel memory for each.
