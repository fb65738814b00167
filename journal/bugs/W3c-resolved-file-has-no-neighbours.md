# W3c. In a version that lay in both memory tiers, a resolved file had no neighbours
Status: fixed

**How it showed.** The folder of a resolved shard listed only the files in the accelerator, so code that looked there for `config.json` took it for absent.

**Found by.** A tester of the clients, on real processes.

**Cause.** The home tier linked to the other tier's files, but not the other way round.

**Fix.** Each tier lists all the files. The new links are relative and short, so most take no page.

**Test.** `crates/cache/src/tests/tiers.rs::each_file_of_a_spread_version_resolves_to_a_place_beside_all_the_others`, which fails without the fix.

**Cost.** A spread version takes 1 KiB more of the accelerator for each file past the 64th, and a page for each very long path.
Two file systems cannot share a folder, so some of its files are still links, which `find -type f` leaves out without `-L`. The documents now say so.

**Review,** by a tester. A tester reran the first case, and changed builds both ways under spread versions, with and without readers, early ones too; no reader got a wrong byte. But the new charge applies to copies that the earlier build made: an upgrade evicted a version of 200 files that filled the accelerator, and a leased one with very long paths refused new readers with "No space left on device".
