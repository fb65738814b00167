# R16. Each admission took time that grew with the square of the cached versions
Status: fixed

**How it showed.** 60 loads took 4 s beside no cached version, 15 s beside 400 and 20 s beside 800.

**Found by.** A separate review of the core, on real processes.

**Cause.** `Ledger::refresh` searched all versions for each replica.

**Fix.** It looks each up by its version. What remains is [R16a](R16a-hundreds-of-versions-at-once.md).

**Test.** `crates/cache/src/tests/polling.rs::refreshing_the_ledger_is_not_quadratic_in_the_versions`. Without the fix, 32 times the versions took 511 times as long, and with it 33.

**Cost.** None.

**Review,** by a separate review. On six real agents, 60 loads beside 0, 400 and 800 cached versions took 4.6, 7.8 and 11 s, against 4.1, 9.7 and 18.8 s before, in one run each. With 300 at once beside 300, neither build took the planner for faulty or read a chunk twice, so that run shows nothing about R16a.
