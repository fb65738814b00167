# R7e. An importer lost hope because its exits changed faster than a call got through
Status: fixed

**How it showed.** In `tenth` 20005091, a call took 4 s to reach a domain whose exit changed every 3 to 6 s. The backstop read after 25 s, and a chunk was read twice.
**Cause.** An upstream that had never been heard gave no hope, though its kernel had answered.
**Fix.** For 20 s after a call to another domain has taken over 2 s to reach it, imports that have yet to answer give hope (`transfer/downloader.rs`).
In 24 orders of messages, that fleet broke promise 5 in 5 and now in none. Its backstop read in 20, and now in 4, which is [R7](R7-silence-by-line.md).
**Test.** `testing/sim/tests/sim/seeds.rs::a_load_keeps_hoping_while_its_exits_change_faster_than_calls_get_through`, which fails without the fix.
**Cost.** Such a load waits for its imports: 187 s instead of 180. A real agent gives up a call that has reached nobody in 3 s, so there the fix covers only queues of 2 to 3 s.

**Review.** Its test fails without the fix. In 30 other orders of messages, that fleet has a false proof in 5 and reads nothing twice, against 26 and 1 without the fixes of 2e9cb9e and 53ae392.
In 128 simulated cuts of a rack with a crawling member, no wait grew through this fix. Nothing was run on real agents.
