# W15. The cap was passed while the scrub had an evicted file open
Status: fixed

**How it showed.** A load that fitted under the cap failed with "No space left on device".

**Found by** the first reviews, of fe1f93d.

**Cause.** The scrub and the re-hashing opened files without telling the ledger.

**Fix.** A check holds off the unlinking of its replica, which stays charged meanwhile. It gives up at its next chunk once the replica is
evicted.

**Test.** `crates/cache/src/tests/last_look.rs::a_victims_space_is_not_free_while_the_scrub_has_its_file_open`, which fails without the fix.

**Cost.** An eviction may wait for one chunk to be hashed.

**Review.** Evictions beside a scrub every second, under random tampering, hung nothing. In 45 loads that each needed all of the tier, beside a scrub every second, the file system never held more than one version.
