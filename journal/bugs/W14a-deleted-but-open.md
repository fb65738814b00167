# W14a. A file that root deleted or replaced under a reader was charged to nobody
Status: fixed

**How it showed.** Root deleted a file that a reader had open or mapped, and the agent fetched it again. The tier then held both, and could
pass its cap by that file until the reader let go. The same went for what was left of one that root cut short.

**Cause.** The old file has no name left, so the agent could not measure it.

**Fix.** The agent remembers which inode it gave to readers, and charges one that loses its place (`tiers/orphans.rs`). The kernel ends an inode's watch only when the last
holder lets go, so finished files keep theirs: those of 1 MiB or more, and all of a version of up to 256 files, within 2,048 watches. With no watch, as after a restart,
the charge lasts until the leases of that time have ended. Other versions are evicted to make room. If that is not enough, the load fails and says to restart the readers.

**Test.** In `crates/cache/src/tests/mishaps.rs`: `a_file_that_root_deletes_or_replaces_is_charged_for_as_long_as_a_reader_has_it_open`, whose first case was expected to fail before the fix,
`the_next_agent_charges_it_until_the_readers_of_that_time_have_ended` and `it_is_not_fetched_again_past_the_cap_but_is_once_its_reader_lets_go`. Each fails without the charge.

**Cost.** Availability: a version that fills its tier is not mended while a reader holds the old file, or with no watch, while one from that time runs. Mending [is tried again](W1f-failed-mend-is-not-repeated.md), but an early load that is refused so ends its command.
Format: an empty file `orphan.FILE.INODE`,
which earlier builds ignore. One `statx` and one `stat` for each file at a restart, and no call in a load. Before Linux 5.18, a copy that is put in a file's place while no agent runs is taken for that file.

**Review.** 66 random histories of 12 steps on a real agent: readers, deletions, copies, cuts, links and kills, with tight caps and loose. Once the readers had gone, the version always loaded, and the charge and the notes had gone. 14 loads were refused, each while a reader ran. The charge came and went on five other file systems too. The unwrapped test is stricter. A file deleted by a second link stayed charged on Linux 7.3. An older kernel may end its watch at once, and the charge with it: that was not tried.
