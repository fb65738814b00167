# W3c. In a version that lay in both memory tiers, a resolved file had no neighbours
Status: fixed

**How it showed.** The folder of a resolved shard listed only the files in the accelerator, so code that looked there for `config.json` took it for absent.

**Found by.** A separate review of the clients, on real processes.

**Cause.** The home tier linked to the other tier's files, but not the other way round.

**Fix.** Each tier lists the other's files too. The new links are relative and short, and take no page.

**Test.** `crates/cache/src/tests/tiers.rs::each_file_of_a_spread_version_resolves_to_a_place_beside_all_the_others`, which fails without the fix.

**Cost.** The cap does not count the inodes of the new links.
Two file systems cannot share a folder, so some of its files are still links, which `find -type f` leaves out without `-L`. The documents now say so.

**Review,** by a separate review. A separate review reran the first case, and changed builds both ways under spread versions, with and without readers, early ones too; no reader got a wrong byte. But the new charge applies to copies that the earlier build made: an upgrade evicted a version of 200 files that filled the accelerator, and a leased one with very long paths refused new readers with "No space left on device".

**After the review.** The new charge is gone, and a link that would take a page is left out. `the_links_to_home_take_no_room`, in the same file, fails without that.

**What that left.** A file in RAM whose path has about 120 bytes or more, less three for each folder, has no link in the accelerator. Charging for one is what broke upgrades.
`a_resolved_file_has_its_neighbours_whatever_their_paths` is expected to fail.

**Review,** by a separate review. A second review reran both upgrades that had failed, changed builds both ways under spread versions, and loaded paths of 100 to 134 bytes, early too; all were served whole, and only files with very long paths were missing beside a resolved one. The new test fails with the charge put back, and with the long links made but not charged.

**Fixed** by [the gate](../gate.md): a spread version is one mounted folder of plain files. The tests above went with the code that they tested, and
`crates/cli/tests/cluster/local/gates/programs.rs::a_spread_version_is_one_folder_of_plain_files_whatever_their_paths` replaces them.
