# P21b. A load that storage refuses fails if the only other reader gains nothing for 10 s
Status: open

**How it showed.** Storage refused one node, and gave its mate 503s for the last file for 16 s. The refused load exited with 65, though the source was sound.
It can also happen beside a very slow reader that gets 503s for one file. Both are older than the fix to P21.
**Found by.** A tester of [P21](P21-bad-source-retried-by-others.md), on real processes.
**Cause.** `PATIENCE` in `crates/chain/src/plan/grants/inquiry.rs` gives up after 10 s in which the fleet gains no chunk and every loader's reads fail.
It does not tell a reader with passing errors from one that will never reach storage.
**Fix.** None has been tried. Left to try: wait longer for a loader that has read a chunk of this version, and has not blamed its storage. Loads of a bad source must still fail soon.
**Test.** `testing/sim/tests/sim/storage_views.rs::a_denied_host_waits_for_the_only_reader_although_that_gains_nothing_for_a_while`, which is expected to fail.
**Cost.** None.
