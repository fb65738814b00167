# R16. Each admission took time that grew with the square of the cached versions
Status: fixed

**How it showed.** 60 loads took 4 s beside no cached version, 15 s beside 400 and 20 s beside 800.

**Found by.** A tester of the core, on real processes.

**Cause.** `Ledger::refresh` searched all versions for each replica.

**Fix.** It looks each up by its version. What remains is [R16a](R16a-hundreds-of-versions-at-once.md).

**Test.** `crates/cache/src/tests/polling.rs::refreshing_the_ledger_is_not_quadratic_in_the_versions`. Without the fix, 32 times the versions took 511 times as long, and with it 33.

**Cost.** None.
