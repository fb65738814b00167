# L6g. If the clock was set back during a load, the next agent may evict idle versions for no need
Status: fixed

**How it showed.** In a test, a leased version's marks were dated before its files. The next agent charged those files twice, and evicted an idle version from memory to stay under its cap. The charge ends with the leases of that time.

**Found by.** A separate review of the cache, by reading. Its fixer showed it in a test.

**Cause.** A file that was made after the last mark is taken for [a replacement of one that readers still hold](W14a-deleted-but-open.md). Only the two times say so.

**Tried, and not kept.** Dropping the rule wherever the marks were last written before they were made. It sees only a step that is longer than the whole load,
and after such a step a file that root had really replaced would go uncharged.

**Fix.** The name of an empty file, `given.SUM`, sums up the inodes that readers were given. If the next agent finds the same sum, nothing was replaced, whatever the times say.
It goes by times only if the sum differs or is missing, as it is in an earlier build's copy.

**Test.** `crates/cache/src/tests/mishaps.rs::a_clock_that_was_set_back_during_a_load_costs_no_other_version_its_place`.

**Cost.** One `rename` for each file of a load, within the bound of `calls.rs`. Earlier builds ignore the file.
